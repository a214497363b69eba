# M790: A join that a constant rules out fails on the cast of its key

Kind: broken promise
Status: fixed

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it. In seed 41204, `LEFT JOIN ... ON 2 IN ('9', '10') AND a.s = b.id` failed on text that is no number. DuckDB folds the constant first, and so never computes the key.

## The fix

A join's condition that has a constant part which is not true is reduced to that part (`join` in `plan/bind/from.go`).

## What it cost

One more question to DuckDB for each constant part of a join's condition.

## The test

`TestAJoinThatAConstantRulesOutComputesNoKey` in `internal/plan`. It failed without the fix.

## Attempts to break it

An independent tester read the change, and ran nine joins with a constant or other unusual part in their condition on a real node. Each gave the same answer or refusal as before the fix. The seed was not played again.

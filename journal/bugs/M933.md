# M933: A join with an empty side fails on the cast of its key

Kind: broken promise
Status: a limit

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, at `3186d4d7`. In seed 42102 a `LEFT JOIN` failed on a key that cannot be cast, though its other side had no rows, and DuckDB answered. Seed 42036 also failed on a cast that DuckDB does not try, and was not examined. The cause was not traced.

## What was tried

Nothing. It was found after the last fixes.

## Why it is a limit

It is a clear failure with a remedy, and no answer is wrong. The map casts the join's key before anything knows that the other side is empty. To know that first, one input would have to wait for the other in every join, and to swallow the error would turn a bad key into a row that matches nothing. SQL does not promise an order of evaluation. [sql.md](../../docs/sql.md#where-two-right-answers-can-differ) states it.

## The test

`check/bugs/testdata/internal/plan/bug_M933_test.go` is expected to fail.

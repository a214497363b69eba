# M791: A semi-join that repeats an alias after USING differs from DuckDB

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it. In seed 41085, `t1 FULL JOIN ... AS more USING (id) SEMI JOIN ... AS more USING (id)` gave the merged `id`. DuckDB gives `t1`'s, and the merged one if the second alias is another.
That looks like DuckDB's mistake, but braid promises DuckDB's answer.

## The fix

Such a block is left to DuckDB whole (`join` in `plan/bind/from.go`).

## What it cost

It goes through one reducer.

## The test

`TestASemiJoinThatRepeatsAnAliasIsReadAsDuckDBReadsIt` in `internal/plan`. It failed without the fix.

## Attempts to break it

An independent tester read the change, and ran one such join on a real node, whose answer was right. Both its sides had the same keys, so it could not have shown the bug. The seed was not played again.

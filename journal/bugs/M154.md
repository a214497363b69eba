# M154: A subquery that reads the alias of an unnest unnests the list again

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by `TestMutatedQueries`, with seed 20003. In `SELECT unnest([1, 2]) AS x, 2 IN (SELECT x) FROM t GROUP BY x`, both rows said true. The binder put the alias's expression into the subquery, which
then had a row for each item. A scalar subquery failed for having more than one.

## The fix

Such a query is left to DuckDB (`plan/bind/expr.go`).

## What it cost

It goes through one reducer.

## The test

`TestASubqueryReadsOneItemOfAnUnnestThatIsGroupedBy` in `internal/plan`, which failed without the fix.

## Attempts to break it

An independent reader undid the fix and saw the test fail. Of 475 queries, which read an alias of an unnest, aggregate, window, constant, grouping key or subquery in 25 ways, DuckDB answered 294. Braid gave the same answer to all of those.

# M2090: An aggregate in a subquery that nobody reads is overlooked

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931193 at `3b6c1c28`.
In `EXISTS (SELECT (SELECT max(b.k)) FROM b WHERE b.id = a.id)` the `max` belongs to the query over `b`, which therefore always has one row.
The binder binds a subquery only when its value is read. Nothing reads the select list of an EXISTS, or most ORDER BYs of a correlated subquery, so it never saw the aggregate.

## The fix

A correlated subquery is not split if its ORDER BY has a subquery, or if it is under EXISTS and its select list has one (`needNoSubquery` in `plan/bind/subquery.go`).

## What it cost

Such a query goes through one reducer, even if it has no aggregate.

## The test

`TestAnAggregateInASubqueryThatNobodyReadsStillCounts` in `internal/plan`, all seven of whose queries gave wrong rows without the fix.

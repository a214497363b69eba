# M932: A UNION that is sorted by an `unnest` gives another number of rows than DuckDB

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, at `3186d4d7`. In seed 42145, `(SELECT unnest(...), id ...) UNION (...) ORDER BY unnest(...), 2` inside a sorted query gave 84 rows, and DuckDB gave 42.

A set operation's ORDER BY may repeat an item of one of its branches, and DuckDB then sorts by that column. `outputTerm` in `plan/bind/modifiers.go` computed the expression anew, over the operation's result.
That needs no outer query and no `unnest`: `... UNION ALL ... ORDER BY 1 + 1, id LIMIT 3` gave other rows.

## The fix

Such a set operation is not split, so DuckDB reads its ORDER BY.

## What it cost

Its rows go through one reducer. A sort by names or numbers is split as before.

## The test

`TestASetOperationIsSortedByTheItemThatAnExpressionRepeats` in `internal/plan`, three of whose four queries failed without the fix.

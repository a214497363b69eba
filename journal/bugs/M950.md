# M950: A subquery that repeats a computed key of grouping sets finds no rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

3,761 mutated queries were played to check the move to DuckDB 2.0.1 (seeds 770100 to 770139), and one differed.
In `SELECT j, (SELECT count(*) FROM t2 WHERE t2.j + 1 = t1.j + 1) FROM t1 GROUP BY GROUPING SETS ((), (j + 1), (j + 1, j))`, DuckDB takes `t1.j + 1` for the key.
Braid made a join of the subquery, and computed `j + 1` anew from `j`, which is NULL in the second set. It was not tried on 2.0.0.

## The fix

A block with several grouping sets and a subquery is left to DuckDB if one of its keys is computed from another. Only then can the two readings differ.
Such a query goes through one reducer.

## The test

The last two queries of `internal/plan/testdata/cases.sql`.

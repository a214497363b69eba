# Q1: EXISTS over a range of times gives garbage for NULLs, or the wrong rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promises 1 and 1a. `Q1_exists_over_a_range_turns_nulls_into_garbage.py`.

`WHERE EXISTS (... s.ts BETWEEN o.began AND o.ended AND (o.depot = s.depot OR o.depot IS NULL))` finishes, but each NULL of the outer rows has become
a value: `sum(kg)` is -1,593,432,833,994 for 32,822. With one more comparison EXISTS keeps 679 rows of 1,438, and NOT EXISTS keeps the others.
DuckDB 2.0.0 and 2.0.1 both answer rightly. Every run.

**Cause.** `bind/subquery.go` `filterBySubquery` and `split/join.go` `join.sql` write a SEMI or ANTI JOIN where DuckDB would keep a subquery. With two inequalities,
no equality, a condition that is no plain comparison, and about 1,000 rows a side, that runs as an IEJoin, which has two faults (upstream 896e9932939 and 9bfc45a9d48).
**2.0.1 has neither fix.** **Fix.** Take the patches, or write such a join as a subquery again (not tried). Raising `merge_join_threshold` does not help. **Also** `> ANY` over a range.

## The fix

A semi or anti join without an equality, and with more than two comparisons or any further condition, is now written as an inner join with one pair kept for each row, or as a left join (`byAllPairs` in `split/join.go`).
In a step that is not split, the inequalities of a user's own `SEMI JOIN` are hidden in a `coalesce`.

The same bug had a third way in. DuckDB makes an anti join of `LEFT JOIN ... WHERE x IS NULL`, which kept 9,216 rows for 8,562. Its optimizer `outer_join_simplification` is now off.

Writing `EXISTS` again, as was proposed, is right but tries every pair of rows. For 100,000 and 2,000 rows that took 0.94 s, where the wrong join took 0.09 s.
A first fix read the left rows twice from a `WITH` entry, and took 0.87 s. The wrong guess was that DuckDB expected too few rows. In fact it uses no IEJoin anywhere beside a materialized entry.

## What it cost

A task meets every matching pair, and holds the rows that have a partner. An unsplit `SEMI JOIN` without an equality tries every pair of rows.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `semi-join-on-ranges` and `outer-join-as-anti-join`. `check/bugs/Q1_exists_over_a_range_turns_nulls_into_garbage.py` shows the bug on real processes without the fix.

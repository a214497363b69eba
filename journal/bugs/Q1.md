# Q1: EXISTS over a range of times gives garbage for NULLs, or the wrong rows

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promises 1 and 1a. `Q1_exists_over_a_range_turns_nulls_into_garbage.py`.

`WHERE EXISTS (... s.ts BETWEEN o.began AND o.ended AND (o.depot = s.depot OR o.depot IS NULL))` finishes, but each NULL of the outer rows has become
a value: `sum(kg)` is -1,593,432,833,994 for 32,822. With one more comparison EXISTS keeps 679 rows of 1,438, and NOT EXISTS keeps the others.
DuckDB 2.0.0 and 2.0.1 both answer rightly. Every run.

**Cause.** `bind/subquery.go` `filterBySubquery` and `split/join.go` `join.sql` write a SEMI or ANTI JOIN where DuckDB would keep a subquery. With two inequalities,
no equality, a condition that is no plain comparison, and about 1,000 rows a side, that runs as an IEJoin, which has two faults (upstream 896e9932939 and 9bfc45a9d48).
**2.0.1 has neither fix.** **Fix.** Take the patches, or write such a join as a subquery again (not tried). Raising `merge_join_threshold` does not help. **Also** `> ANY` over a range.

## What has been done

No fix has been tried yet. `check/bugs/Q1_exists_over_a_range_turns_nulls_into_garbage.py` still shows it with DuckDB 2.0.1, and is expected to fail.

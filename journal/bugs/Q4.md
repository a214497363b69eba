# Q4: An outer join on a range pads rows that have a partner

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q4_outer_join_on_a_range_pads_the_wrong_rows.py`.

`scans LEFT JOIN rules ON ts BETWEEN began AND ended AND kg >= least_kg AND (depot = ... OR depot IS NULL)` gives 11,076 rows for 10,042. Plain Python has the latter.
Every run. DuckDB 2.0.0 is wrong here too, so no comparison with it can tell what is right, and 2.0.1 is right. This is one of the untried fixes of U12.

**Cause.** The embedded DuckDB's IEJoin marks the wrong rows as matched (upstream e5d30259e59); `split/join.go` `join.sql` passes the join on as written.
**Fix.** Move to 2.0.1. **Also** RIGHT and FULL joins, and `LEFT JOIN LATERAL`.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q4_outer_join_on_a_range_pads_the_wrong_rows.py` showed it at `571efa79`, and is right now.

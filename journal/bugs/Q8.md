# Q8: The first row of each key over a UNION ALL is one with a NULL

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, on 40 rows; promise 1. `Q8_first_row_over_a_union_is_one_with_a_null.py`.

`SELECT customer, id FROM (FROM waiting UNION ALL FROM done) QUALIFY row_number() OVER (PARTITION BY customer ORDER BY delivered) = 1` gives each customer a parcel that was never delivered.
It takes a key with only NULLs in the first branch, and one selected column besides the key. Every run.

**Cause.** DuckDB's `top_n_window_elimination` makes it `arg_min_nulls_last`, which merges its states wrongly (upstream ed14bca899e). **2.0.1 lacks the fix.**
**Fix.** Always disable that optimizer in `kernel/engine.go` `setJoinOrder`, or set `KeepWindows` above a UNION ALL. Refuse `arg_min_nulls_last` and `arg_max_nulls_last`.

## The fix

`top_n_window_elimination` is always off, so the hint that turned it off for floats is gone. A user's own `arg_min_nulls_last(v, k)` gets the key `row(k IS NULL, k)`, which is never NULL.

## What it cost

`row_number() = 1` now sorts each task's rows. See [the timings](../duckdb-bugs.md#what-it-costs).

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `first-row-by-aggregate` and `arg-min-nulls-last`. `check/bugs/Q8_first_row_over_a_union_is_one_with_a_null.py` shows the bug on real processes without the fix.

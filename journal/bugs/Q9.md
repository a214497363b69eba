# Q9: `least` and `greatest` pick the wrong duration

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q9_least_and_greatest_pick_the_wrong_duration.py`.

`least(ended - began, INTERVAL 48 HOUR)` makes a trip of 25 hours one of 48, so the total is 2,774 hours for 2,474. With `INTERVAL 2 DAY` it is right. Every run.

**Cause.** DuckDB compares months, days and the rest as they are stored (upstream f8b138be95a). **2.0.1 lacks the fix.** **Fix.** Write them as a CASE for intervals in `bind/expr.go` `function`; not tried.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. If any `least` or `greatest` of a query takes an `INTERVAL` or a `TIMETZ`, they become `list_min` and `list_max`.
The planner made the same mistake itself: it carried a running `min` or `max` from one range of a window to the next with `least`.

## What it cost

One more question to DuckDB while such a query is planned. A list for each row.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `least-of-intervals`. `check/bugs/Q9_least_and_greatest_pick_the_wrong_duration.py` shows the bug on real processes without the fix.

# Q9: `least` and `greatest` pick the wrong duration

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q9_least_and_greatest_pick_the_wrong_duration.py`.

`least(ended - began, INTERVAL 48 HOUR)` makes a trip of 25 hours one of 48, so the total is 2,774 hours for 2,474. With `INTERVAL 2 DAY` it is right. Every run.

**Cause.** DuckDB compares months, days and the rest as they are stored (upstream f8b138be95a). **2.0.1 lacks the fix.** **Fix.** Write them as a CASE for intervals in `bind/expr.go` `function`; not tried.

## What has been done

No fix has been tried yet. `check/bugs/Q9_least_and_greatest_pick_the_wrong_duration.py` still shows it with DuckDB 2.0.1, and is expected to fail.

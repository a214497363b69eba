# Q13: A filter on `date_trunc('hour', x)` loses rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q13_filter_on_date_trunc_by_the_hour_loses_rows.py`.

On a DATE column, `= TIMESTAMP '2024-03-02'` counts 0 rows for 4. In the hour that Berlin's clocks repeat it counts 6, where 12 rows have that value. Every run.

**Cause.** DuckDB turns the filter into a wrong range (upstream 8363bc28a41 and 06468032a1d). **2.0.1 lacks both fixes.**
**Fix.** Hide the call from that rule; comparing `epoch` of both sides is right. Disabling `expression_rewriter` mends the DATE in 2.0.1, but loses all its other rules.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. The argument becomes `list_min([x])`, which DuckDB's rule does not see through. Package `reach` sees through it, so the filter still names its partitions.
At first `reach` was given the query as it was written. A job would then not have waited for the days that only a mended expression reaches.

## What it cost

Such a filter skips no row groups, if it is on hours of a `DATE`, or on a `TIMESTAMPTZ` outside UTC.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `date-trunc-as-range`. `check/bugs/Q13_filter_on_date_trunc_by_the_hour_loses_rows.py` shows the bug on real processes without the fix.

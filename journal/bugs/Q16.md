# Q16: `approx_quantile` of negative values passes their maximum

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, on few rows; promise 1. `Q16_approx_quantile_of_negative_values_passes_their_maximum.py`.

The 99th percentile of 24 readings from -22 to -18 is 0. Every run.

**Cause.** DuckDB's digest starts its maximum just above 0 (upstream e1a2fe38c14). **2.0.1 lacks the fix.** **Fix.** Cap the result by `max(x)`; not tried.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. The result is capped by the greatest finite value.

## What it cost

One more value for each key crosses the links.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `approx-quantile-above-maximum`. `check/bugs/Q16_approx_quantile_of_negative_values_passes_their_maximum.py` shows the bug on real processes without the fix.

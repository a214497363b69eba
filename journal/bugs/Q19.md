# Q19: A range of (year, month) fails

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Failure; plain use; DuckDB 2.0.0 fails too, so no promise is broken unless the bounds come from a subquery (1a). `Q19_range_of_year_and_month_fails.py`.

`(y, m) BETWEEN (2023, 11) AND (2024, 2)` fails with "Invalid type for BETWEEN", as does the same with `>=` and `<=`. Every run.

**Cause.** DuckDB's BETWEEN lacks nested types (upstream 1b69493ec1a). **Fix.** Move to 2.0.1.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q19_range_of_year_and_month_fails.py` showed it at `571efa79`, and is right now.

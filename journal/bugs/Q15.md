# Q15: `strptime` gives a row the offset of the row before

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q15_strptime_gives_a_row_the_offset_of_the_row_before.py`.

With a list of formats, one with `%z` and one without, a plain noon after a row at `+0900` is read as 03:00. So the answer depends on the order of rows. Every run.

**Cause.** DuckDB keeps the offset in its calendar (upstream 3c1e71c80a0). **2.0.1 lacks the fix.** **Fix.** Write a `coalesce` of one call for each format, which is right.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. A list of formats with `%z` or `%Z` becomes a `coalesce` of one call for each.

## What it cost

One more question to DuckDB while such a query is planned.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `strptime-keeps-offset`. `check/bugs/Q15_strptime_gives_a_row_the_offset_of_the_row_before.py` shows the bug on real processes without the fix.

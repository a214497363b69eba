# Q14: `date_diff('day')` is a day short after a skipped midnight

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, on one day a year in Cairo or Santiago; promise 1. `Q14_date_diff_is_a_day_short_after_a_skipped_midnight.py`.

From noon of the day on which summer time begins at midnight, three days count as 2. Every run.

**Cause.** DuckDB's (upstream c3396da20f0). **2.0.1 lacks the fix.** **Fix.** Cast both times to DATE for that part, which is right.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. Outside UTC, `date_diff` counts days and longer periods between local timestamps. Weeks, months and quarters were also one short, as from 1 October 2023 in Asunción. Upstream's fix covers only days.

## What it cost

One more question to DuckDB while such a query is planned.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `date-diff-skipped-midnight`. `check/bugs/Q14_date_diff_is_a_day_short_after_a_skipped_midnight.py` shows the bug on real processes without the fix.

# Q14: `date_diff('day')` is a day short after a skipped midnight

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, on one day a year in Cairo or Santiago; promise 1. `Q14_date_diff_is_a_day_short_after_a_skipped_midnight.py`.

From noon of the day on which summer time begins at midnight, three days count as 2. Every run.

**Cause.** DuckDB's (upstream c3396da20f0). **2.0.1 lacks the fix.** **Fix.** Cast both times to DATE for that part, which is right.

## What has been done

No fix has been tried yet. `check/bugs/Q14_date_diff_is_a_day_short_after_a_skipped_midnight.py` still shows it with DuckDB 2.0.1, and is expected to fail.

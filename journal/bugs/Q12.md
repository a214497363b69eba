# Q12: In a step that is not split, IN ignores the job's time zone

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q12_unsplit_in_ignores_the_jobs_time_zone.py`.

With `--time-zone Asia/Tokyo`, a TIMESTAMPTZ `IN (SELECT began ...)` of TIMESTAMPs finds the scans of 6 and 7 o'clock. With `COLLATE` or `json_group_array` it finds those of 15 and 16. Every run.

**Cause.** DuckDB casts the subquery's column as if in UTC (upstream's test came with 650d355eba1). **2.0.1 is wrong too.** **Fix.** Write the cast out, which is right, or refuse such a step outside UTC.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. The bound plan marks a cast that ignores the session. The subquery's column is cast to `TIMESTAMPTZ` wherever that removes such a cast.

## What it cost

If one remains, as inside a list, the query is refused outside UTC.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `subquery-cast-in-utc`. `check/bugs/Q12_unsplit_in_ignores_the_jobs_time_zone.py` shows the bug on real processes without the fix.

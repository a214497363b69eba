# M2610: A filter on an instant's date loses the last hour of a long day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. In Berlin, `WHERE TRY_CAST(ts AS DATE) = '2024-10-27'` could skip row groups from that day's 25th hour. DuckDB turns the filter into a range of instants with a margin of 24 hours.

## The fix

Outside UTC such a cast is wrapped in `least`, which DuckDB's rule does not see through.

## What it cost

Such a filter took 0.27 s for 0.23 s, on 2 million rows.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `local-date-as-range`. `check/bugs/M2610_filter_on_a_date_loses_the_25th_hour.py` shows the bug on real processes without the fix.
The first case had `ts::DATE`, which is wrong in DuckDB alone, but was right in a task without the fix, where the filter stands above a select list. It is guarded too, since nothing promises that.

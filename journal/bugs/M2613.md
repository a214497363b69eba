# M2613: Filters on a time of day and on date_sub go by wrong bounds

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. `ts::TIMETZ::TIME > '23:00:00'` counted 0 rows for 4,830. A filter on `date_sub('month', ...)` lost rows at the end of a month.

## The fix

The argument passes through `list_min([x])`, of which DuckDB knows no bounds. `least(x)` does not do here, since it passes them on.

## What it cost

A list for each row.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `bounds-of-time-of-day` and `bounds-of-date-sub`.
The first cases, on stored columns, passed without the fix. Braid showed both bugs only once the bounds came from a `CASE`, so such cases were added.

# M2611: A month less a second ends two days early

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. `TIMESTAMPTZ '2024-03-01' + INTERVAL '1 month -1 second'` gave 29 March. If any part is negative, DuckDB adds the time first, so subtracting `'1 month 1 hour'` was wrong too. A `TIMESTAMP` was right.

## The fix

The months, the days and the time are added one after the other (`workaround/intervals.go`). An interval that plainly has one kind of part is left alone.

## What it cost

Three additions for one, where the interval is a column.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `negative-interval-backwards`. `check/bugs/M2611_month_less_a_second_ends_two_days_early.py` shows the bug on real processes without the fix. It asks by a job, an unsplit step, a view, a macro, three writes and two kinds of Postgres query.

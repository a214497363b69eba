# M5810: A Python function gets its times in UTC whatever the job's time zone.

Kind: wrong answer
Status: open

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "The time zone is UTC, unless you pass `--time-zone`" (docs/sql.md), and "Exact" in docs/guarantees.md. docs/python.md names no exception.

Under `--time-zone Asia/Tokyo`, a handler returns `pc.hour(ts)` for a `TIMESTAMPTZ` of 20:00 UTC. It gives 20, and SQL's `hour(ts)` in the same row gives 5. The same handler as an Arrow function in DuckDB 2.0.1 gives 5.
So a model's features of hour and weekday are of another zone than the job's filters and groups.
It repeated 4 times in 4.

## The cause

`bindTo` in internal/kernel/duck/python.go takes the Arrow options from a second connection, and only once. The job's `SET TimeZone` does not reach that connection.

## The fix

None yet. The finder proposed this. Give the arguments' and the result's schema the job's zone, and have the zone count in the name of a `DETERMINISTIC` function's reused results.

## The test

`check/bugs/M5810_python_function_ignores_the_jobs_time_zone.py`.

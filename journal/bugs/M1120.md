# M1120: Times with nanoseconds were filtered by the wrong midnight

Kind: wrong answer
Status: fixed

## How it showed, and its cause

JSON or CSV with times like `2027-01-04T23:10:00.123456789Z` loaded as `TIMESTAMPTZ_NS`. DuckDB casts a `DATE` or a `TIMESTAMP` to that type in UTC, whatever the zone.
In Berlin a filter on one day counted 1 row where plain DuckDB, which reads the files as `TIMESTAMPTZ`, counted 3. A table whose first load had microseconds refused nanoseconds.

## The fix

Such text is a `TIMESTAMPTZ`, and the load says once for each column that digits were cut. A column that has `TIMESTAMPTZ_NS` keeps it, and takes the same files.
Outside UTC, the planner refuses a query whose bound plan has one of the casts that ignore the zone. `--type t=TIMESTAMPTZ` on Parquet cuts, where it rounded.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestALoadTellsOnceOfEachColumnWhoseNanosecondsItCuts` and `TestAColumnKeepsTheTypeThatItsTableGaveIt` in `run/load`; `TestNanosecondTimesAreNotComparedByTheWrongMidnight` in `plan`.

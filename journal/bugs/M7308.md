# M7308: A running total over a SQL table that is partitioned by date passes over nights in silence.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer, with exit code 0 and no warning. Plain use. Promise 71: braid "refuses a night that is submitted twice, skips a date, or follows a failed one" (docs/scheduling.md). It asks only that the date is passed with `--param`, and that the query filters on the date partition.

The total reads a table that was made with `PARTITIONED BY (day)`, like the daily table of docs/tables.md. It runs for day 1 and then for day 3, and finishes without day 2. Over a loaded table with the same rows, day 3 fails and names day 2.

## The cause

By reading: `refuseSkippedNight` in `internal/run/driver/skipped.go` takes the dates from `table.Loads`. `look` in `pin.go` calls it before `ChooseSegments`, while a SQL table is only an outline without its partitions.

## The fix

`calendarOf` takes a SQL table's dates from the partitions of its segments.
It costs one read of the table's log, at the nearest voter.

## The test

`check/bugs/M7308_running_total_of_a_sql_table_skips_nights.py`.

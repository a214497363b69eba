# M7311: A running total passes over nights in silence if its folder stages the day in a SQL table.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer, with exit code 0 and no warning. Plain use. Promise 71: braid "refuses a night that is submitted twice, skips a date, or follows a failed one" (docs/scheduling.md).

A folder has `CREATE OR REPLACE TABLE staged AS FROM scans WHERE day = $day`, and a total that reads `staged`. It runs for day 1 and then for day 3, and finishes without day 2.
If `staged` is a query of the folder instead, day 3 fails and names day 2.

## The cause

`skips` in `internal/run/driver/skipped.go` finds a step's earlier runs by its job's name, and gives up if `now.spec.Name` is empty. A statement has no name.

## The fix

`isSameStep` knows a statement by its table, and a write also by its file.
A folder's `INSERT OVERWRITE` of a staging table counts among the steps too.
It costs two plans for each such step.

## The test

`check/bugs/M7311_running_total_of_a_staging_table_skips_nights.py`.

# M2836: A query that waits for a late load loses its parameter's time of day, if that load widens the column from `DATE` to `TIMESTAMP`

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A client sends `seen >= $1` with the untyped text `2027-01-04 12:00:00+00`, as JDBC's `setTimestamp` does. The column is a `DATE` so far, and the query waits for a seal. The late file has times of day, so the column becomes a `TIMESTAMP`.
The query then counts the rows of midnight and of 09:00 too. Sent again, it counts only that of 15:00. It showed in every run.

## The promise

A finished job gives DuckDB's answer over all of its input (docs/guarantees.md), whether or not it had to wait.

## The cause

`bind` (pgwire/statement.go) infers `date` from the columns at submission, and writes `'2027-01-04 12:00:00'::DATE` into the job's SQL. The job is bound again when it starts, but the cast stays.

## The fix

A value that has a time of day, and whose type is inferred as `DATE`, is written as a string without a cast. It then takes the type that the column has when the job starts.
A driver that has asked for the type, and has cut the value to a date itself, is beyond this.

## What it cost

Nothing.

## The test

`check/bugs/M2836_waiting_query_cuts_its_time_to_a_date.py` plays it on real processes.

# M7313: A SQL table's readers lose the warning that it was computed without expired rows, once the table is written to.

Kind: other promise
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A warning that is lost. Plain use. Promise 48: a job that may reach expired rows "runs without those rows, and warns. Jobs that read its output warn too" (`internal/decide/await/doc.go`).

`CREATE TABLE totals AS SELECT count(*) FROM scans` warns that some rows have expired, and so does a query of `totals`. After an `INSERT` of one unrelated row, the same query reads the same short count with no warning.

## The cause

`inheritedWarnings` in `internal/run/driver/inherited.go` passes over a table that has a log. `WarningsOfWriters` in `rejects.go` then takes over only doubts and notes of rejected lines.
By reading, a partitioned table never has the warning, and the note of a watermark's cutoff is lost in the same way.

## The fix

`WarningsOfWriters` also passes on the latest warning of expired rows for each table, as it does notes of rejected lines.
So the warning outlasts a compaction, and does not prevent one.
It costs nothing.
The note of a watermark's cutoff is still not passed on.

## The test

`check/bugs/M7313_sql_table_forgets_the_warning_of_expired_rows.py`.

# M7353: Every user can read the rows that are inserted into a table whose source is closed to them.

Kind: security
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Security. Plain use. "A user who may not read a table cannot see its columns, nor the SQL and errors of others' jobs on it", and to read a SQL table a user "needs the grants of everything that it was computed from" (docs/security.md).

`bonuses` is computed from the closed `salaries`, so eve may not read it. Its owner adds a row with `INSERT ... VALUES`, and 20,000 with `COPY`. `braid jobs --json` and `braid status` show eve all those values, in the jobs' SQL. So it is for `INSERT OVERWRITE`.
If the table is closed by its own name, she sees none.

## The cause

`guard` in `internal/serve/pgwire/upload.go` looks only at the table's own grants, and takes one to `PUBLIC` for proof that everyone may read it. So the jobs of an upload's chunks name no table.
An `INSERT`'s SQL is judged by what the job reads and by its target's own grants, and not by the target's sources. That part is inferred from the results.

## The fix

A write's details need the rights to all the sources of its table, as a query of it does. An upload's chunks are their user's alone ([M7354](M7354.md)).

## What it cost

Nothing.

## The test

`check/bugs/M7353_rows_written_to_a_table_of_closed_sources_are_shown_to_all.py`.

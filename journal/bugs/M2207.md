# M2207: a Postgres client gets no warning when it reads an output whose input has been replaced

Kind: other promise
Status: fixed

## Who found it

The tester of the core, by comparing what each client does with a direct read's answer.

## How it showed

A job sums a table, and `braid load --replace` then corrects that table. `braid sql 'FROM total'` gives the old sum, and warns that its rows have been replaced since.
The same query from psycopg gives the old sum with no notice. That is so for a direct read and for a job, and for a job's output and a table that was made in SQL. It shows every time, with no fault.

## The promise

docs/monitoring.md says: "A query on a stale output gives no warning, unless the rows were replaced or dropped."

## The cause

The service reports a replacement in `Job.ReplacedInput`, and not among `Job.Warnings`. `braid sql` and Flight SQL's `withWarnings` look at that field.
`readDirectly`, `finishJob` and `runJob` (internal/serve/pgwire/query.go) pass on only `Warnings` and `Partial`.

## The fix

`api.Job.Caveats` lists all that a reader of a job's rows must be told. The Postgres protocol and Flight SQL both send that list, for a direct read and for a job.

## What it cost

Nothing.

## The test

The script of M2207 in `check/bugs`, which shows the bug without the fix.

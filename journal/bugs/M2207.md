# M2207: a Postgres client gets no warning when it reads an output whose input has been replaced

Kind: other promise
Status: open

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

## The proposed fix

Give `api.Job` one method that lists all that a reader of its rows must be told, and use it in every client. `runJob` must take it from the job that `FindOutput` gives.

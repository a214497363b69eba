# M7304: A folder's query does not wait for the same user's earlier write, and finishes without the night's rows.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer, with exit code 0 and no warning. Plain use, with a late site. Promise 70: "A job also waits for the same user's earlier submissions, if they write what it uses" (docs/scheduling.md, and 136 of check/promises.md).

One folder has the `INSERT OVERWRITE daily` of docs/tables.md, and waits for a late site. The same user then submits a second folder, as a later line of a crontab does, whose query reads that day of `daily`.
The query finishes at once with no rows of the day. If the same query is written as `CREATE TABLE ... AS`, it waits and is right. Statements in the query's own folder make no difference, unless it depends on one.

## The cause

`deferStatements` in `cmd/braid/submit_statements.go` gives a `Deferral` only to statements, and to the jobs that depend on one in that folder. `ConflictsWith` in `internal/ledger/deferred.go` needs one on both sides.
So, by reading, a later write does not wait for such a query either, and a statement that was sent by `braid sql` or as a single file holds nothing.

## The fix

A folder's query is deferred if an open statement of one of its user's folders writes what it reads.

It costs one round of consensus and a listing of the open jobs, for a folder's query that reads a SQL table, view or macro.
A statement or query that is not in a folder is still not ordered. That is [M7250](M7250.md).

## The test

`check/bugs/M7304_query_does_not_wait_for_its_users_earlier_write.py`.

# M7203: Other users can read a temporary table.

Kind: security
Status: fixed

## Who found it

The author of [uploads](../uploads.md), who left it as a limit.

## How it showed

Any user could read a connection's temporary table under its schema's name, and see its rows in the SQL of its jobs.

## The cause

A temporary schema was an ordinary one, and a name without a grant is open to all.

## The fix

The schema's name ends in a hash of its user's, and every check of rights refuses another's. That needs no record, and holds in the history of jobs after the schema has gone. A grant would not do, since grants follow rows: a shared table that was filled from a temporary one would be closed too. Uploaded rows still stay in the ledger with their jobs.

## What it cost

The checks of a user who is no administrator now read jobs' sources even if no table is closed. That is from the nearest voter.

## The test

`TestTransactions/temporary` in `internal/serve/pgwire`.

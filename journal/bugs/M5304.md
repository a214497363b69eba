# M5304: A query that follows a transaction's write reads the old rows if it goes through a macro.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Until then it can read no table" (docs/clients.md).

A transaction inserts a row with a negative weight, and checks itself before it commits. `SELECT count(*) FROM parcels WHERE kg < 0` is refused, as it should be.
`SELECT count(*) FROM bad_parcels()` and `SELECT count_bad()`, whose macros read the same table, both answer 0. Postgres's functions see the new row. It repeated 3 times in 3.

## The cause

`refuseStaleRead` in `internal/serve/pgwire/change.go` looks at the query before its macros are expanded. `session.query` in `query.go` expands them later, and asks the cluster.

## The fix

A query that names no table is checked again once its macros have been written out, and is refused if it then reads one.

## What it cost

Nothing.

## The test

`check/bugs/M5304_transaction_reads_old_rows_through_a_macro.py`. Also `TestTransactions/random` in `internal/serve/pgwire`.

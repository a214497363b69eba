# G3: A cached prepared statement gives values under the wrong columns' names

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

pgwire promises that changed columns are never misread (`pgwire/pgx_test.go`), and docs/analysts.md lists asyncpg's prepared statements as working.
asyncpg prepares and keeps every statement unasked. After `CREATE OR REPLACE TABLE report AS SELECT 7 AS cost, 100 AS revenue` replaced a table with those columns in the
other order, `SELECT * FROM report` gave `revenue=7, cost=100` without an error. Postgres makes the driver prepare again, and it gets the right row.
This needs only a long-lived connection, a star, and a dbt model or a view whose columns of one type are reordered or renamed.
The cause is `pgwire/session.go:296`, which compares only the columns' kinds with those that the client was told. Compare their names and modifiers too.
Reproduced 3 of 3 times with G3_cached_statement_mislabels_columns.py.

## The fix

The names and widths of a run's columns are compared too. An expression's name or width can depend on a parameter's value, so a difference makes the node describe the statement again, which tells that from a change in a table (`checkColumns`).

## What it cost

A prepared statement with such an expression is described again at each run, which takes milliseconds.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a prepared statement never mislabels its columns", which failed without the fix.

## Attempts to break it

An independent reader kept asyncpg's statements while the columns of a table, a view and a table macro were swapped, renamed and changed in case. The queries had a star, `COLUMNS(*)`, `unnest` of a row, a self-join and parameters, and one was kept across a change of `search_path`. Each gave what a new statement gave.

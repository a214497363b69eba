# M210: A Postgres query with a mistake and a string such as '1.2' loses its connection

Kind: crash or hang
Status: fixed

## How it showed, and its cause

`SELECT * FROM crates WHERE version = '2.50' AND wieght > 1` closed the connection, where it should have named the misspelt column. The node logged a panic, and went on.
[G21](G21.md)'s fix asks which type each such string is converted to. A query that cannot be bound gives no type, and `Kind.Changes` did not allow for that.

## The fix

A string of unknown type is left as it is, so the query runs and gives its own error.

## What it cost

Nothing.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "nor is it by way of a column or a macro", which lost its connection without the fix.

## Attempts to break it

An independent reader sent a real node such strings, as literals and as a parameter, beside an unknown column, table and function. Each query got its own error, and the connection stayed open.

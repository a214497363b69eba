# M2233: A write through Flight SQL does not say that its rows are partial

Kind: other promise
Status: fixed

## Who found it

The tester of the clients found it.

## How it showed

`INSERT INTO total FROM early`, where `early` was made with `--allow-partial`, succeeds with no warning, though the client has not sent `braid-allow-partial`. So does a `CREATE TABLE ... AS`.
`braid sql` warns of the same statement, and Flight SQL refuses the same query. It showed every time.

## The promise

docs/clients.md says "A partial result is refused unless `braid-allow-partial` is `true`", and "Warnings are in the schema's metadata" (promise 39e).

## The cause

In `internal/serve/flight`, `answer` returns an empty schema for a statement before it looks at `Partial` or calls `withWarnings`. `update` drops all warnings too.

## The fix

A statement's empty schema now has its warnings. An update still has no place for one. Its table is marked in either case ([M2200](M2200.md)), so Flight SQL refuses to read those rows without the header.

## What it cost

Nothing.

## The test

The script in `check/bugs`.

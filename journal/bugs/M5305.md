# M5305: COMMIT can empty another table than the one that its DELETE named.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use, but rare. Promise 19e: "A write that has finished is never lost, whatever other statements ran beside it".

A session has a temporary table `parcels`, beside the shared `public.parcels`. It sends `BEGIN; DELETE FROM parcels; DISCARD TEMP; COMMIT`. The shared table loses all its 3 rows. In Postgres it keeps them. It repeated 3 times in 3.

## The cause

`change.commit` in `internal/serve/pgwire/change.go` sends a transaction's only statement as its text, so its names are looked up again at `COMMIT`. It restores the search path, but not the temporary schema.

## The fix

The fix of [M5301](M5301.md) ties the statement to its table. `DISCARD` is also refused in a transaction if the connection has temporary tables, since a held query may read them, and a rollback could not bring them back.

## What it cost

Postgres allows `DISCARD TEMP` there.

## The test

`check/bugs/M5305_commit_empties_another_table_than_was_named.py`. Also `TestTransactions/replaced` in `internal/serve/pgwire`.

# M7359: A transaction passes over a loaded table's name, and overwrites a table in a later schema.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. Plain use, but rare. Promise 73: a finished statement is never lost. "SQL cannot change loaded tables" (docs/sql.md).

The search path is `public, mart`, and there are a loaded table `parcels` and a SQL table `mart.parcels`. A query on `parcels` reads the loaded one, and a `DELETE` is refused for that reason.
`BEGIN; DELETE FROM parcels; INSERT INTO parcels VALUES (9); COMMIT` succeeds, and replaces all the rows of `mart.parcels`.

## The cause

`change.find` in `internal/serve/pgwire/change.go` searches only what SQL has defined, which `nextChange` fetches with `DefinedOnly`. It does not see loaded tables, attached tables or outputs, and so goes on along the path.

## The fix

If a transaction finds a name after the schema `public`, it asks the cluster whether a loaded table or an output has it, and refuses the statement if so.

## What it cost

One request, in that case only.

## The test

`check/bugs/M7359_transaction_passes_over_a_loaded_table_and_overwrites_another.py`.

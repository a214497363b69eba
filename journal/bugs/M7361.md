# M7361: A view of a temporary table gives the rows of the shared table of that name.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Plain use, but rare. Braid "gives DuckDB's answer" (docs/sql.md).

A session has a temporary table `parcels`, beside the shared `public.parcels`. `FROM parcels` gives the temporary rows. `CREATE VIEW mine AS FROM parcels` succeeds, and `FROM mine` gives the shared rows, in the same session.
DuckDB 2.0.1 gives the temporary ones. A temporary view is right.

## The cause

Inferred from the results: a view keeps its creator's search path without the connection's temporary schema, and `definer` in `internal/serve/service/define.go` does not check whether that changes what a name means.

## The fix

A view is refused if one of its names means a temporary table to its creator, and another table to the view.

## What it cost

Nothing.

## The test

`check/bugs/M7361_view_of_a_temporary_table_reads_the_shared_one.py`.

# M5324: Flight SQL's executemany runs all rows on the same old table if a macro reads it.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use, but rare. "It takes queries, statements and parameters" (docs/clients.md), and a job gives DuckDB's answer.

`executemany("INSERT INTO depots VALUES (next_depots(), ?)", two rows)`, where the macro is `(SELECT max(id) + 1 FROM depots)`, gives the ids 1, 2 and 2. DuckDB gives 1, 2 and 3, and so does braid if the subquery is written out.
It repeated 3 times in 3.

## The cause

`splitValues` in `internal/serve/flight/prepared.go` joins the rows into one statement unless their text has the word `from`.

## The fix

The rows share a statement only if the cluster, with the macros written out, says that it reads no table.

## What it cost

One more round of the ledger for each `executemany` of an `INSERT`.

## The test

`check/bugs/M5324_flight_batch_does_not_run_once_for_each_row.py`. Also `parameters` in Flight's `testdata/with_adbc.py`.

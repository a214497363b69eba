# M7368: A transaction cannot empty and fill a partitioned table.

Kind: other promise
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Other promise. Plain use. "A transaction may create, drop, empty and fill one table" (docs/clients.md).

`BEGIN; TRUNCATE daily; INSERT INTO daily VALUES (...); COMMIT` fails at `COMMIT` if the table is partitioned: "say what to overwrite: PARTITION (day)". The client wrote no `INSERT OVERWRITE`. Nothing is changed. Without partitions it works.

## The cause

`change.statement` in `internal/serve/pgwire/change.go` writes `INSERT OVERWRITE t` with no `PARTITION` clause, which the planner refuses for a partitioned table.

## The fix

Such a transaction replaces the table with one of the same partitions, on the condition of [M5301](M5301.md).

## What it cost

The table has a new job and owner, as after `CREATE OR REPLACE`.

## The test

`check/bugs/M7368_transaction_cannot_empty_and_fill_a_partitioned_table.py`.

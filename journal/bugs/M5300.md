# M5300: Rows that were rolled back to a savepoint are committed.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "An output, a load or a statement appears whole or not at all" (docs/guarantees.md), and "An upload takes effect whole at `COMMIT`" (docs/clients.md).

psycopg's usual loop has one transaction, and a nested one for each batch, so that a bad batch is skipped. Batch 2 inserts a row and raises. Braid refuses its `ROLLBACK TO`, which psycopg only logs.
Batch 3's `SAVEPOINT` is accepted, its `INSERT` is refused, and its `ROLLBACK TO` succeeds. `COMMIT` then succeeds too. The client has committed batches 1 and 4, and the table also has half of batch 2. Postgres has batches 1, 3 and 4.
A statement that failed is committed in part in the same way: after `BEGIN; INSERT INTO t VALUES (2, 2); INSERT INTO t VALUES (3, 3), (4); SAVEPOINT s; ROLLBACK TO s; COMMIT`, the table has (3, 3). It repeated 3 times in 3.

## The cause

`parseSavepoint` in `internal/serve/pgwire/transaction.go` accepts a savepoint in a failed transaction, and `parseRollback` then sets `failed` to false, though the failure came before that savepoint.

## The fix

As in Postgres, a failed transaction refuses `SAVEPOINT` and `RELEASE`, reports the status `E`, and answers `COMMIT` with an error or the tag `ROLLBACK`. So only a rollback to before the failure clears it. Queries still run after a failure.

## What it cost

A client that made savepoints after a failed query must now roll back first, as with Postgres.

## The test

`check/bugs/M5300_rows_rolled_back_to_a_savepoint_are_committed.py`. Also `TestTransactions/random` in `internal/serve/pgwire` plays seeded scripts against a model, which `TestTheModelOfTransactionsIsPostgress` compares with a real Postgres.

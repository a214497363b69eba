# G19: A cursor skips the rows of a FETCH that was cancelled

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md lists server-side cursors as working. When a `FETCH` is cancelled or times out, the driver throws away the rows that had come, but the cursor has moved past them.
An error does not end the transaction either, so the next `FETCH` succeeds: after the rows 0 and 1 it gave row 1,376,256. Postgres refuses every statement until `ROLLBACK`.
It needs a client that tries again after a timeout. The cause is `pgwire/rows.go:43`, with `execute` in `pgwire/session.go`.
Close a cursor whose `FETCH` or `Execute` has failed after any row was taken.
Reproduced 3 of 3 times with G19_fetch_after_an_error_skips_rows.py.

## The fix

A result is closed when taking its rows fails after any was taken, whether by `FETCH`, `MOVE` or `Execute`.

## What it cost

Such a cursor must be declared again, as in Postgres.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a cursor that has lost rows to an error gives no other", which failed without the fix.

## Attempts to break it

An independent reader interrupted `MOVE ALL`, a `MOVE` and a `FETCH` of a count, and an asyncpg cursor's `Execute` by a cancel request. The next fetch was refused each time. A revoked user could still fetch, which is [M163](M163.md).

# G14: `SET LOCAL` in a message of several statements is ignored in silence

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that "a setting that braid would have to ignore is refused". In Postgres the statements of one message are one transaction, so `SET LOCAL` holds for those after it.
`psql -c "SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT seen::DATE FROM scans"` gave 2027-01-04, with no warning, where Postgres gives 2027-01-05. By reading, `search_path` and `set_config(…, true)` are lost likewise.
It is a usual way to set a zone for one query on a pooled connection. The cause is `pgwire/transaction.go:23` with `pgwire/session.go:148`.
Keep local settings until the end of the message or the next Sync, or refuse `SET LOCAL` outside `BEGIN`.
Reproduced 3 of 3 times with G14_set_local_is_ignored.py.

## The fix

Outside `BEGIN`, a message or a pipeline is a transaction for its settings, as in Postgres. Local ones last to its end, and an error or `ROLLBACK` undoes the others.

## What it cost

Nothing.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a message is a transaction for its settings", which failed without the fix.

## Attempts to break it

An independent reader tried `SET LOCAL` before `BEGIN`, with savepoints, with `RESET ALL`, in psycopg's pipeline, and for `search_path` in a query and a `CREATE VIEW`. Those were as in Postgres.
`set_config(name, value, 't')` was not taken for local, so it outlasted its message. The last argument is now cast to a boolean, and the test has that case, which failed before.
One difference stays, and follows from there being no transactions: an error does not abort a `BEGIN` block, so a `COMMIT` after it keeps the block's settings.

# G22: A read-only session can drop a table

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that "a setting that braid would have to ignore is refused". `SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY` is accepted and ignored.
A `DROP TABLE` after it succeeded, and there is no undo. Postgres refuses it, and so does braid after `SET default_transaction_read_only = on`, which means the same.
It is the SQL standard's way to make a connection read-only, so whoever relies on it as a guard has none.
The cause is `pgwire/settings.go:253`, which throws the modes away. Have `READ ONLY` and `READ WRITE` there set `default_transaction_read_only`.
Reproduced 3 of 3 times with G22_read_only_session_drops_a_table.py.

## The fix

`SET SESSION CHARACTERISTICS` sets `default_transaction_read_only`, and `SET TRANSACTION` sets `transaction_read_only` to the end of the message. Either refuses a change. The second setting was ignored too.

## What it cost

Nothing.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a read-only session changes nothing", which failed without the fix.

## Attempts to break it

An independent reader tried seven other ways to make a session read-only, among them `set_config` and the connection's options, also after `DISCARD ALL` and `RESET ALL`. Each refused the change, or was itself refused.

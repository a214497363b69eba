# M2204: a Postgres query fails as bad SQL when a node's child process is killed once

Kind: other promise
Status: open

## Who found it

The tester of the core, from a lead of an earlier recorded check, which had seen it twice.

## How it showed

One of a node's kernel processes is killed, as by the out-of-memory killer, while it works for a Postgres session. `SELECT 1 + 1` fails with "the kernel's process died (signal: killed)" and the SQLSTATE 42000.
psycopg raises `SyntaxErrorOrAccessRuleViolation`, a `ProgrammingError`, so a client that retries operational errors gives up. The same query succeeds before and after.
The script stops the children, sends the query, and kills them. It shows every time.

## The promise

Promise 79: killing a node may cost time. A job's task that is killed once is run again. Promise 39a needs errors that drivers can act on.

## The cause

The session does not repeat its calls to the kernel after an error of the class `kernel.Crash`. `errorResponse` (internal/serve/pgwire/wire.go) gives `badQuery` to every error that it does not know.

## The proposed fix

Try such a call again after a crash, since it has no effects. If it still fails, give 58000 or a code of class 53. Use 42000 only for errors of the class `kernel.Query` and for refusals.

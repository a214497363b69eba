# M2204: a Postgres query fails as bad SQL when a node's child process is killed once

Kind: other promise
Status: fixed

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

## The fix

The kernel tries a function, or the spooling of a result, up to three times if its child dies through no fault of the call. That serves Postgres, Flight SQL and the planner alike. Any other failure of the node's disk or children has the code 58000, and a lack of memory 54000.

## What it cost

Nothing.

## The test

`TestACallOutlivesOneKilledChild`. `check/bugs/M2204_killed_child_is_reported_as_bad_sql.py` plays it on real processes.

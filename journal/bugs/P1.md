# P1: A message that is resent on its own connection takes effect twice

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; an ordinary fault. Breaks 71. A statement that adds to a running total gets 58000 (outcome unknown) while its site is cut off. That error leaves the connection open.
The client sets the same `braid.resend_id` again and resends, as a retry loop or a pool does. It is told `CREATE TABLE`, and the total is 2 for 1. The manual's recipe says "on a new connection",
which works, but nothing refuses or warns of the old one. Repeated: 3 of 3 times. Cause: `session.requestID` (internal/pgwire/define.go) numbers a session's statements, and starts again only when the
setting's value changes, so the resend is `ID/2`. Fix: start again at each `SET` of it; or, since a message has only one such statement, derive the id from the setting and the SQL.

## The fix

Each `SET braid.resend_id` numbers the statements from 1 again, even if the value is the same. A message that ends with 58000 also gives its numbers back, for a client that resends with no new `SET`. An id that an error or a `ROLLBACK` brings back goes on with its own numbers (`pgwire/resend.go`).

## What it cost

A client that sets one constant id before each of several different writes now has the later ones refused or, if their SQL is the same, taken for repeats. The manual has always asked for a new id for each message.

## The test

`TestResending/on_one_connection` in `internal/serve/pgwire`. The script of P1 in `check/bugs`, which shows the bug without the fix.

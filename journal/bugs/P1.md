# P1: A message that is resent on its own connection takes effect twice

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; an ordinary fault. Breaks 71. A statement that adds to a running total gets 58000 (outcome unknown) while its site is cut off. That error leaves the connection open.
The client sets the same `braid.resend_id` again and resends, as a retry loop or a pool does. It is told `CREATE TABLE`, and the total is 2 for 1. The manual's recipe says "on a new connection",
which works, but nothing refuses or warns of the old one. Repeated: 3 of 3 times. Cause: `session.requestID` (internal/pgwire/define.go) numbers a session's statements, and starts again only when the
setting's value changes, so the resend is `ID/2`. Fix: start again at each `SET` of it; or, since a message has only one such statement, derive the id from the setting and the SQL.

## What has been done

No fix has been tried yet. `check/bugs/P1_resend_on_the_same_connection_takes_effect_twice.py` still shows it with DuckDB 2.0.1, and is expected to fail.

# M7363: A resent COPY is reported as cancelled, though its first try has taken effect.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Two ordinary faults: an answer is lost, and the resend times out. Promise 85: "A statement reported as cancelled changed nothing", and "the error 58000 means that its outcome is unknown" (docs/clients.md).

A `COPY` takes effect, and is sent again under its `braid.resend_id`. The resend passes the `statement_timeout` while its rows arrive, and fails with 57014, "the query was cancelled".
A client that takes that for a failure and starts anew has the rows twice.

## The cause

`addRows` in `internal/serve/pgwire/change.go` passes only the errors of `fill` through `unlessSentBefore`. Those of `nextChange` and of adding the rows are returned as they are.
By reading, so are those of `nextChange` in `hold`, which asks the ledger and so times out during just the outage that causes a resend.

## The fix

Every error that comes before a changing statement's submission passes `unlessSentBefore`, and so does the `COMMIT` of a failed transaction.

## What it cost

Nothing.

## The test

`check/bugs/M7363_resent_copy_is_reported_as_cancelled_though_it_took_effect.py`.

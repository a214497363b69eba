# W4: A resent statement is reported as cancelled, and then takes effect

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; an ordinary fault (a node dies, and the ledger has no leader for a moment). Promises 70 and 71.

A `CREATE OR REPLACE` waits for a late site when its node dies. It is sent again with its `braid.resend_id`, and `statement_timeout` passes while the ledger does not answer. The client gets 57014, which says that nothing changed. The table is replaced later. The code should be 58000. The script pauses a second voter, so as not to race the election.

Cause: `define` in pgwire/define.go asks the catalog before it submits. If time runs out there, `session.timed` says "cancelled", though the first try's job lives on. Fix: under a resend id, report every interruption as an unknown outcome, unless that request's job was found and cancelled, or shown not to exist. By reading, a cancel request does the same (pgwire/wire.go), as does the first check of `client.Run` for any repeated `--request-id`.

## The fix

Under a resend id, an error that keeps a write from being submitted stands only if the ledger says that its request has no job. Otherwise the client gets 58000 (`unlessSentBefore` in `pgwire/resend.go`). That covers a timeout, a cancel request, and the steps of a prepared statement. `client.Run` likewise reports an unknown outcome if it is given a request id and a context that has ended.

## What it cost

A first try that is interrupted just before its submission gets 58000 too, since the node cannot tell it from a repeat.

## The test

`TestResending/interrupted` in `internal/serve/pgwire`, and `TestRunDoesNotSayCancelledOfARequestThatMayHaveBeenSentBefore` in `client`. The script of W4 in `check/bugs`, which shows the bug without the fix.

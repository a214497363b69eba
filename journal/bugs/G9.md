# G9: A statement that is reported as cancelled has dropped the table

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that Ctrl-C or `statement_timeout` "cancels" a query, and in Postgres the error 57014 means that nothing changed.
Under a timeout of 50 ms, on links of 100 ms, `DROP TABLE` and `CREATE OR REPLACE VIEW` each gave "the query was cancelled". The table was gone, with no undo, and the view replaced.
A `CREATE OR REPLACE TABLE` that finishes as it is cancelled does the same (1 of 15 cancellations in a sweep of timeouts).
The window is a round trip to the ledger, or seconds while that is slow, which is just when a user presses Ctrl-C.
The cause is `client/jobs.go:97`: `Run` lets the submission finish, and then returns the context's error even if the job, or the answer to `Cancel`, says finished.
Return the finished job in both cases. Where the outcome is unknown, `pgwire/session.go:118` must not say cancelled either.
Reproduced 3 of 3 times with G9_cancelled_statement_takes_effect.py.

## The fix

`client.Run` returns the finished job if the submission or the cancellation says that it has finished. If neither can be had, the error is `ErrUnknownOutcome`, which Postgres clients get with the code 58000, and `braid sql` with the exit code 5. It is never reworded as a timeout. A statement whose time is up before it is sent is not sent.

## What it cost

A statement may succeed after its timeout has passed.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a statement that is cancelled has changed nothing", which failed without the fix. `TestRunSaysCancelledOnlyOfAJobThatHasChangedNothing` in `client` has each order of events.

## Attempts to break it

An independent reader replaced a table under 20 timeouts from 5 to 670 ms. The 5 that were cancelled had changed nothing, and the 15 that succeeded had. `TestRunSaysCancelledOnlyOfAJobThatHasChangedNothing` was seen to fail with the two checks for a finished job taken out.

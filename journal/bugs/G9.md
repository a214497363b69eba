# G9: A statement that is reported as cancelled has dropped the table

Kind: lost data
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that Ctrl-C or `statement_timeout` "cancels" a query, and in Postgres the error 57014 means that nothing changed.
Under a timeout of 50 ms, on links of 100 ms, `DROP TABLE` and `CREATE OR REPLACE VIEW` each gave "the query was cancelled". The table was gone, with no undo, and the view replaced.
A `CREATE OR REPLACE TABLE` that finishes as it is cancelled does the same (1 of 15 cancellations in a sweep of timeouts).
The window is a round trip to the ledger, or seconds while that is slow, which is just when a user presses Ctrl-C.
The cause is `client/jobs.go:97`: `Run` lets the submission finish, and then returns the context's error even if the job, or the answer to `Cancel`, says finished.
Return the finished job in both cases. Where the outcome is unknown, `pgwire/session.go:118` must not say cancelled either.
Reproduced 3 of 3 times with G9_cancelled_statement_takes_effect.py.

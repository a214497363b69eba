# M5700: Most of 200 concurrent INSERTs into one table fail, after a minute of planning each again and again.

Kind: crash or hang
Status: fixed

## Who found it

The tester of the limits on one machine, at a97ca6ca.

## How it showed

Crash or hang (a collapse under load). Plain use. It breaks "Concurrent inserts all succeed" (docs/sql.md, and promise 19h).

200 Postgres sessions each send one `INSERT` of 500 rows to one table, on one node with four cores. 98 failed after 89 s with "it is not known whether the statement has taken effect ... no node could answer for 1m0s: unavailable: another change has been made since this request was sent".
The same statements into a table each all succeeded in 7 s. No row was wrong: the table had exactly the rows of those that succeeded. All should succeed, in about the control's time.

The cost grows with the square of the writers. These runs were on three sites on loopback, beside other work:

| Writers of one table | Result |
|---|---|
| 10, of one row each | All in 1.8 s |
| 40, of one row each | All in 17 s, against 2.4 s into a table each |
| 100, of one row each | 54 failed, after 69 s |
| 200 transactions, each with a `COPY` of 100 kB | 193 failed at `COMMIT`, after 82 s. The node grew from 0.4 to 1.4 GB, and a query of another table took 23 s meanwhile |

It repeated 4 times in 4 with 100 writers or more.

## The cause

`submissionOf` (serve/service/late_copies.go) has every statement both change and follow its table's name, and `fenceSubmission` (ledger) lets a job be recorded only if nothing has changed that name since the request's `Since`.
So of N requests that are under way, one is recorded and the others are turned back. Each is sent again at once (`ask` in client/client.go), is planned again, and begins another attempt ahead of its record (`BeginAhead`): a node had 390 of those at one moment.
After eight turns the refusals count as "no node could answer", and use up the client's patience.

## The fix

An insert cannot undo another insert, so the two no longer fence each other. A plain `INSERT` changes the subject "rows added to" its table, and follows only the table's name. Every other statement follows both.

That alone would let a steady stream of inserts keep a `DELETE` or a `DROP` out for good, and would leave N other statements with N² plans.
So submissions that have turned each other back take turns (`ledger/call_turn.go`). A turn is a key in the ledger with an expiry. While it is another's, a submission waits at its node, unplanned. Inserts share one turn.
It is only a hint: the guards of the job's write keep the order, as before.

A client that is turned back pauses after every eight tries, and has ten times its patience for that.

On one node of a crowded machine, 200 inserts into one table then all succeeded in 19 s, against 18 s into a table each.

It costs nothing without contention. With it, a statement takes two more writes to the ledger, and one whose client or node dies in its turn holds that name's submissions for up to 5 s.
The turn is a new stored record, `ledger.nameTurn`. A call that is turned back for ten times its patience is still reported as one that no node could answer.

## The test

`TestAStatementFollowsOnlyWhatItCouldUndo`, `TestConcurrentStatementsOnOneTableAreEachPlannedOnlyAFewTimes`, `TestInsertsThatNeverStopDoNotKeepADeleteOut`, and `check/bugs/M5700_concurrent_inserts_fail.py`.

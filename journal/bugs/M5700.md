# M5700: Most of 200 concurrent INSERTs into one table fail, after a minute of planning each again and again.

Kind: crash or hang
Status: open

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

None yet. The finder proposed this. Statements that commute, such as two inserts, must not fence each other. For the rest, queue the submissions of one name at the node, and repeat only the ledger's write. A request that was turned back is known to have had no effect, so it should neither use up patience nor be reported as unknown.

## The test

`check/bugs/M5700_concurrent_inserts_fail.py`.

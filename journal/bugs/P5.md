# P5: A Postgres query uses a macro that has been replaced

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; an ordinary fault. Breaks 19b. A site is cut off, and a macro is replaced elsewhere. On a new connection there, `SELECT fuel_rate()` gives the old value, with exit code 0 and no warning; `braid sql` gives no answer.
The manual admits that the catalog's list is old at such a site, but not that values are. Repeated: 3 of 3 times. A link of 300 ms without a cut did not show it.
Cause: `session.query` (internal/pgwire/query.go) expands a query without tables through `Catalog`, which goes by the nearest voter, and `catchUp` (internal/service/catalog.go) ignores its own failure.
Fix: look macros up through the leader, or run such a query as a job. By reading, an open connection (`caughtUp`) does not even try to catch up.

## The fix

A query without tables that calls a macro has it looked up by a voter that has caught up with the leader, every time. If the leader is out of reach, the query fails. Listings still go on at a site that is cut off.

## What it cost

One read by the leader for each such query. A connection's first description of a query on tables also needs the leader.

## The test

`check/bugs/P5_postgres_query_uses_a_macro_that_was_replaced.py`, which shows the bug without the fix.

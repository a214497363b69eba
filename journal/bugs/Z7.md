# Z7: An open Postgres connection uses an old macro, with no fault

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Promise 19b.

Sites lie 300 ms apart. `CREATE OR REPLACE MACRO` has ended at the site of the ledger's leader. A connection that was already open at another site then gives the old value, with no warning. P5 needed a cut; a pool of connections needs none. It is right two seconds later. Seen in 3 of 3 runs, at each replacement from one of the three sites.

Cause: `session.localQuery` in pgwire/query.go asks for a current catalog only once (`caughtUp`). Fix: P5's, for every query that may call a macro. To report the failure of `catchUp` would mend P5 and not this.

## The fix

That of [P5](P5.md).

## What it cost

See P5.

## The test

`check/bugs/Z7_open_connection_uses_an_old_macro_with_no_fault.py`, which shows the bug without the fix.

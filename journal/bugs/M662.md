# M662: Retention deletes partitions whose second date is 9999-12-31

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. `retain --days 30` deleted `valid_from=2026-09-28/valid_to=9999-12-31`, which is the usual way to say that rows are still in force. Only the years 1900 to 2199 are read as dates, so the partition seemed to have no second one.

## The fix

A value that is spelled as a later date, or is `infinity`, keeps its partition (`isFarOff` in `period/columns.go`). Without separators it must be in the year 9999 or the last day of a year, since other such numbers are ids.

## What it cost

A partition with an id that looks like such a date never expires, and must be dropped by hand.

## The test

`TestAPartitionWhoseSecondDateIsTheEndOfTimeIsKept` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix ran retention on it. `valid_to=9999-12-31` was kept, with a time of day too. So was `store=999999`, as the cost says.
A partition with `valid_to=NULL` expired by its first date, since it has no second.

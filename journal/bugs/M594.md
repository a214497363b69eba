# M594: A table of orders and their past deliveries holds jobs

Kind: broken promise
Status: no bug

## How it showed, and its cause

The tester who attacked the fix of [M546](M546.md) found it on real nodes; it did not show before that fix. A table in `ordered=.../delivered=...` is attached, or was loaded all at once, and has only the deliveries that have happened. One site delivered nothing on one day.
Jobs wait with "site b has not loaded delivered=..." until that site seals the date. No answer is wrong.
A past day on which no order of that very day was delivered looks like a night that fell short, so the second date is taken for the one that comes with the nights.

## What was tried

We looked for a fact that tells the two tables apart, and changed no code. In both, the second date is never before the first and never ahead of the present, and each of its values has the last few first dates.
So these are the very partitions of nights that look back, of which a site has skipped one: the other side of [M547](M547.md). To undo M546's fix would trade this wait, which is announced and which a seal ends, for a short answer, so it stays.
Only a declaration of which date comes with the nights could tell the two apart.

## How it ended

This table has the partitions of M547's, so one of the two must wait. It waits until `braid declare --date ordered`, which the job's status names. See [two dates](../two-dates.md).

## The test

`TestASiteOwesBothDatesUntilOneIsDeclared` in `internal/decide/await`, and `cmd/braid/testdata/dates.txtar`, show the wait and that the remedy ends it.

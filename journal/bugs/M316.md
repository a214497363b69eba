# M316: A table with a date that looks ahead waits for nights whose rows have expired

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M291](M291.md), in one process, and caused by it. A table lay in `due=.../made=...`, and its rows expired by `due`. One site's nights reached seven days ahead, and the other's three.
The first so kept rows of four nights of which the second had none left. Those were taken for skipped, and every job waited, with a new night to seal each day.

## The fix

If a site has lost partitions before the oldest date that the table keeps, `Calendar.mayHideLatenessIn` passes over the nights before that date, unless they are among the last ten days.

## What it cost

A night that a site skipped, and nobody sealed, stops holding jobs once its own date has expired and it is ten days old, though some of its rows might have been due later. Nothing then tells it from a night that has expired.
While a newer night is really missing, a job's status lists the expired ones too. A table that leaves no record of what it has lost, such as an attached folder that was attached again, still waits until those nights are sealed.

## The test

`TestANightWhoseRowsHaveExpiredIsNotTakenForSkipped` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader has only read the change, and found nothing.

An independent tester then loaded 33 nights on real nodes, which reached seven days ahead at one site and three at the other, and kept 20 days. A job on the sound table finished, and one on a table that lacked the night 5, 15 or 19 days ago
waited for just that night. So did one whose dates lay 30 days ahead, with and without a dropped partition.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

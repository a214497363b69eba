# M130: An heir's failed load holds no job if it has inherited a file of the same name

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found while fixing [M43](M43.md). Sites usually give their files the same names, such as `day=2027-01-04/part-0.csv`. Once a drained site's rows lay at its heir, they counted as the heir's own. A load
of the heir's file that failed before its bytes were read then owed nothing, and a failure that was already recorded was made good by the move. Jobs finished without the heir's rows.

## The fix

Names are compared only with the loads that the site made itself, wherever those lie now (`Ledger.lacking`, `Ledger.arrived` and `Setback.isMadeGoodBy`).

## What it cost

If an heir also loads the drained site's folder, and that command fails before it has read the files, their partitions are owed until it is repeated.

## The test

`TestAnInheritedFileDoesNotStandForTheHeirsOwnOfThatName` in `internal/ledger`, seen to fail without the fix.

## Attempts to break it

On real processes, an heir's load failed on `_temporary` in a day for which it had inherited a file of the same name. Jobs on that day waited, and one on the day before did not. Its test failed with the fix undone.

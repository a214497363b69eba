# Y33: A day that every site skipped is not warned of after 90 days

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 6d. A backfill's job on a missing day of 50 days ago is warned. For one of 110 days ago it gives 0 rows in silence, and so does a range over it.
Cause: `addUnloaded` in `internal/await/calendar.go` begins `longestGap` before the newest period. Fix: add the gaps between loaded periods, at any age.

## The fix

A gap between loaded periods is made up at any age, and the job waits for it.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y33_old_gap_gives_no_warning.py`, which showed the bug before the fix. See also `TestAPeriodThatEverySiteSkippedIsOwedIfTheTableKeepsThatBeat`.

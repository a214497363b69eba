# Y1: One daily partition ends the wait for hours, in the whole table

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a ("An hour that is over, and was loaded on the table's last day before, is needed").
Site a loads `day=…`, and site b `day=…/hour=…`. B lacks yesterday's last hours. `WHERE day = yesterday` finishes without them, and with no warning. Without site a, it waits.
It is the same at one site whose table went from daily to hourly folders, for as long as one old day is kept.
Cause: `addUnloaded` in `internal/await/calendar.go` spells every missing period like the shortest name, which is a day's. `isUsualHour` then takes each for a whole day.
Fix: make up the missing periods in each layout that some site has used lately.

## The fix

Each layout makes up its own missing periods (`await/layout.go`). A seal may name a period in any of the table's layouts.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y1_one_daily_partition_ends_the_wait_for_hours.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await` and `cmd/braid/testdata/owing.txtar`.

# M7307: A running total passes over a night for good if that night's rows come after the next night's.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer, with exit code 0 and no warning. Plain use, after an outage. Promise 71: braid "refuses a night that is submitted twice, skips a date, or follows a failed one" (docs/scheduling.md).

Day 2's load and its run of the total are both left out, as when one machine or one `load && submit` does both. Day 3 is loaded and run, and finishes. Day 2's files are loaded afterwards.
Day 4 finishes too, and no run ever says that the total lacks day 2, though the table now has it. If day 2 is loaded before day 3's run, that run fails and names it.

## The cause

`skips` in `internal/run/driver/skipped.go` looks only at dates that have rows, and only at the one just before tonight's. On night 3 the skipped date has no rows, though a job on it would wait for them. On night 4 the date before has been asked for, and the search ends.

## The fix

Each night also looks at the earlier dates whose rows came only after the run that took the date before its own.
So night 4 fails, and names day 2.
Night 3 still runs, since a late night may be made up out of order.
The search ends at a run with `--any-dates`, which has waived the dates before it.

It costs nothing on a usual night.
After a reload of an old date, or a compaction, it plans up to 32 earlier runs.

## The test

`check/bugs/M7307_running_total_skips_a_night_whose_rows_come_late.py`, and
`TestANightFailsJustIfTheTotalLacksAnEarlierDay` in `internal/run/driver`.

# M506: The first night after a backfill hides a gap in a table with two dates

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M393](M393.md) found it. In `due=.../made=...`, each night brought the last three days. A month was backfilled, one site lacked a night of it, and jobs rightly waited.
Once both sites had loaded one more night on the next day, the same job counted 5 of 6 rows. As soon as the times of the loads said anything at all, braid ignored the table's shape, although one night said too little to take its place.

The engineer who fixed it found more ways to the same short answer, in one process. Loads were compared by their day in UTC, so a nightly load that ran across midnight seemed to add to an old night, as a cohort's rows do.
So did a backfill that took two days, and a night that came in two parts.

## The fix

Either the times or the shape may now show that nights share their first dates (`shareFirstDates` in `internal/decide/await/nights.go`). The times overrule the shape only if they clearly show the opposite, for at least half of the table's second dates.
Loads within 18 hours are one round, whatever the calendar says, and a backfill weighs as one round, however many nights it brings.

## What it cost

Where the times of the loads are ambiguous and the latest nights overlap, a site that skipped a night now has to seal it, as it had to on an attached table of that shape.

## The test

`TestWhenTheNightsWereLoadedDoesNotHideASkippedOne` in `internal/decide/await`. All six of its schedules were seen to fail without the fix. It also has tables of cohorts, which must not wait. The tester's script passes on real nodes. So did ten fresh worlds of `check/bugs/J1_random_late_sites.py`.

## Attempts to break it

On real nodes with shifted clocks, an independent tester followed a backfill with three more nights, on three tables of overlapping nights and one of cohorts. The skipped night held jobs after each, and the cohorts never waited.
Nights that run across midnight or come in two parts were not tried.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

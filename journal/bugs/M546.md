# M546: One quiet night makes an attached table with two dates seem one of cohorts

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M506](M506.md) found it by attacking that fix, in one process. In an attached table in `due=.../made=...`, each night brought the last three days, but one recent night had no rows of its own day.
It thus reached no farther than the night before, which braid took for the sign of cohorts. A night that a site had skipped weeks before then held no job.

## The fix

A second date that is after all its first dates, and not after the table's newest one, is taken for a night that fell short. A cohort has no rows from before its date, and dates of delivery end together only beyond the newest day.
The shapes that nothing tells apart are [M547](M547.md).

## What it cost

On such a table a site must seal a night that it skipped, as it had to without the quiet night.

## The test

`TestANightThatFallsShortDoesNotMakeAnAttachedTableSeemOneOfCohorts` in `internal/decide/await`, seen to fail without the fix. It also has a table of deliveries, which must not wait.

## Attempts to break it

On real nodes, an independent tester attached nine tables of overlapping nights, most with quiet ones. The skipped night held jobs on seven; on two, where no site's newest night reached as far as usual, the job was short, as M547 says.
A sound table of orders with only their past deliveries, which used to run, now waits for a day on which a site delivered nothing ([M594](M594.md)).

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

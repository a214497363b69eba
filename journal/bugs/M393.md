# M393: Nights that share their dates hide one that a site has skipped

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The author of the fix of [M291](M291.md) left one case as a cost, and the engineer who took that up found the others, in one process. A table lay in `due=.../made=...`, and each night brought its own day and the next.
A site skipped a night, but had every `due` from the nights around it. A job without a filter finished without that night if the gap was over ten days old, or whatever its age once the newest `due` had begun.
The same held where each night brought the last three days. Braid looked at the second date only while the first was ahead of the job's clock, since the second might be a cohort's, which no site owes.

The same rule erred the other way too. A single partition that was dated weeks ahead made a table seem a forecast, and a night on which a site had long ago caught up then held every job.

## The fix

The table shows which of its dates comes with the nights, whatever the clock says (`internal/decide/await/nights.go`). If sites keep adding to the first date's values on later days, and seldom to the second's, the second is the nights', and a gap in it is owed at any age.
Without the times of the loads, as in an attached table, the shape decides: the latest nights overlap and each reaches farther, whereas cohorts all end with the newest day.
A site does not owe a weekday that it has never had, or a night whose rows may have expired.

An old gap now counts for a date that is far ahead only if that night looked ahead, or over a quarter of all do.

## What it cost

On such a table a site must seal a night on which it had nothing, as on any daily table, even if it caught up on the next. Only a filter on the second date rules that night out, since nothing says which first dates it would have had.
That is the documented rule, that a job needs every date which it cannot be shown not to read.

## The test

`TestNightsThatShareTheirDatesDoNotHideASkippedOne` and `TestASoundTableWithTwoDatesWaitsByNeither` in `internal/decide/await`, both seen to fail without the fix. One case of M291's test [was changed](../changed-tests/third-floads.md).

## Attempts to break it

On real nodes, an independent tester loaded five tables at once whose nights reached one or six days ahead or two back, with recent and old gaps. Each gap held jobs; a sound table, one without Sundays and two of cohorts held none.
But once one more night was loaded on the next day, with all clocks a day ahead, a gap in the backfill no longer held the job, which was short ([M506](M506.md)).

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

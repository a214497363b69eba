# M135: With `cohort=.../event_date=...`, jobs wait by the cohort

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Of two dates whose names say nothing, the first counted. A job without a bound on the second then finished while a site lacked the newest night, and waited for ever if the sites had different cohorts.

## The fix

The wait goes by the second date if that has more of the last ten days and is no older, or if its newest is over 90 days nearer the present (`Calendar.Nightly`). Retention still goes by the first, and drops only what is old by both.

## What it cost

On such a table, the planner is asked two more questions for each job.

## The test

`TestOfTwoDatesTheOneThatComesWithTheNightsIsAwaited` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader swept tables with two dates in one process. A date that looks ahead gave short answers, some of them new with this fix: see [M262](M262.md). No sound night of that sweep waited.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

# M262: A date that looks ahead hides a late night

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M135](M135.md). Forecasts or orders may lie in `made=.../due=...`, where each night brings several days that are yet to come. A site that lacks the newest night then has
every `due` up to today from its earlier nights. A job that waited by that date finished without it. That had always been so if `due` came first. Since M135 it was also so if
it came second, in a table that is new or is not loaded every day.

## The fix

The second date is not taken for the night's if much of the newest night came before that date had begun (`Calendar.isOutrunBy`). And whenever the date that is awaited reaches farther into the future than the other,
and some site lacks the other's newest of the last ten days, the job waits by both (`Calendar.LateBeside`).

## What it cost

A table whose other date is a cohort's waits for a site that lacks a cohort of the last ten days, while another site has loaded a day that has not begun in UTC. A seal ends that.

## The test

`TestASecondDateThatLooksAheadIsNotTakenForTheNights` and `TestADateThatLooksAheadDoesNotHideALateNight` in `internal/decide/await`, both seen to fail without the fix.
A sweep in one process tried 4,620 tables: five schedules, both orders of the dates, up to a week back and over a week ahead, loaded or attached, and jobs up to eight days later. No job without a filter
missed a late site, and none waited on a sound night.

## Attempts to break it

An independent reader tried 168 tables in one process: four layouts, seven reaches, sites that reach equally far or not, and a sound, a late or a skipped night. No late night was missed. A skipped one was, which is [M291](M291.md).
A sound night waited only if every date lay a month ahead, and one site's reached two days farther than the other's.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

# E13: One partition off the five-minute beat ends the wait for hours in the whole table

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that dates come "with or without `hour=` and `minute=`", and that a job needs each one that it names. A table has hourly folders such as `ts=2027-01-04 05:00:00`. Once any site has loaded a single folder at 02:37, on any day, every period of the table is
compared by its day alone. A site with one hour of a day then has all of it, and `ts = '... 05:00:00'` finishes without the late site, and without a warning. A table with a folder for each minute is always in that state. One run by hand of an hourly export is enough.

Cause: `align` in internal/decide/await/calendar.go:144 demands that *every* period keep the beat, and otherwise takes a day. Fix: take the beat that most periods keep, and put the others into the period in which they fall. Use an hour, not a day, for names that have `hour=` or come many times a day.

Evidence: reproduced 3 of 3 times with E13_one_odd_timestamp_ends_hourly_wait.py.

## The fix

The beat is that of the times which keep the five-minute beat, if most do, and the others fall into its periods. Folders for each minute are compared by the minute, and times without a beat by the hour if they come many times a day. See [Waiting by default](../waiting-by-default.md).

## What it cost

Nothing.

## The test

`TestAnOddTimeDoesNotEndTheWaitForHours`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

Another independent reader tried runs by hand at other times, and other beats, on `await` and the planner in one process. That gave two short answers and a needless wait: [M136](M136.md).

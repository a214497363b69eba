# M291: A date that looks ahead hides a night that a site has skipped

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M262](M262.md), in one process. A table lay in `due=.../made=...`, and each night brought the coming week. A site skipped one night and loaded the next. It then had every `due`,
and the newest `made`, which alone was looked at. A job without a filter finished without the skipped night.

## The fix

`Calendar.mayHideLatenessIn` looks at every period of the other date. If the awaited date is at most 14 hours ahead, and so may be only another time zone's morning, it looks at the last ten days.

## What it cost

On a table whose date looks ahead, a site must seal a night on which it had nothing, as on any daily table. A date that looks only a day ahead still hid older gaps, which is [M393](M393.md).

## The test

`TestADateThatLooksAheadDoesNotHideASkippedNight` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader tried seven histories in three layouts, in one process, with and without a filter. Tables that load daily, on weekdays or weekly, and a site that began late, did not wait. A table whose rows expire did: [M316](M316.md).
One more case waited, and was mended with M393. A site once caught up on a night a day late, and the table now has a single partition that is dated weeks ahead.
That old night then held every job, even one that named only yesterday by the other date, until it was sealed.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

# Y7: Hours east of UTC are not awaited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a ("each date that passes, even one that no site has yet, up to tomorrow"). A table is named in Osaka's hours. A job asks for the twelve hours that have just ended there,
and the last is not loaded. It finishes with eleven, and no warning, also with `--time-zone`. Named in UTC it waits, and so does a filter on that hour alone.
Cause: `needOf` in `internal/await/late.go` keeps a missing hour of the newest day only if `isUsualHour`, which wants it over by UTC's clock.
Fix: loaded periods that lie in UTC's future show the table's clock, so shift by that; or need every usual hour that a bounded filter names.

## The fix

An hour is over by its site's clock (`clockOf` in `await/history.go`). Hours that were loaded before they began in UTC show that the clock is ahead. A day that has ended in the job's own zone is needed whole.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y7_hours_east_of_utc_are_not_awaited.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await`.

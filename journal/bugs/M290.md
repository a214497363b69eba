# M290: A day of an Iceberg table that no site has is not awaited if a filter names only a few minutes of it, in a spelling of its own

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M265](M265.md) found that this was left. While every site lacks yesterday, a job with `strftime(ts, '%d.%m.%Y %H.%M') = '04.01.2027 12.34'` finishes at once. A day that some site has is awaited rightly.
The condition is of no form that braid knows, and holds at no quarter of an hour and at no time that it spells as `12:34`. So it counts as no filter at all.
The same goes for a pattern that comes from a joined list of constants, if it is after the 31st row of all such lists together, or names a single minute.

Two attempts failed. A finer scan of every day took too long. To wait whenever a condition held at no sample held checks of data quality, such as `ts IS NULL`, on Mondays, for a weekend that would never come.

## The fix

A day that some site has is needed unless the filter is shown to rule it out, so sampling never mattered there. It matters only for the days that are due and that no site has, which are two or three. Where the scan sees a condition fail on one of those,
it now tries every minute of it, and then every second (`search` in `reach/opaque.go`). For a condition that does not look at fractions of a second, that is every value that it can take. The time of day that is found is then scanned on all days,
and a far-off day is searched too, so that `minute(ts) = 7` still names no day. Joined lists are scanned up to 3,660 rows; with more, the job waits for all the days that are due ([M318](M318.md)).

What no search can reach is [M404](M404.md).

## What it cost

About 0.1 to 0.3 s more for a job with such a condition, and up to 1 s on a table that has had no new day for a year. Joined lists cost more, up to 5 s in the trials.

## The test

`TestAFilterNamesIcebergsDayByOneSecondInAnySpelling` and `TestAFilterNamesIcebergsHourOrMonthByOneMinuteInAnySpelling` in `internal/decide/await`, both seen to fail without the fix.

## Attempts to break it

On a real node, an independent tester attached 298 days without yesterday, and named one minute or second of that day in nine ways. Seven jobs waited, among them one in Kathmandu's time and one that joined 101 patterns.
A comparison of `md5` hashes, and an OR with `minute(ts) = 7`, finished with a warning that named the day. The same nine on a loaded day ran, as did `ts IS NULL`.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

# M265: A day of an Iceberg table that no site has is not awaited if only a pattern names it

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M137](M137.md). While every site lacks yesterday, a job with `ts::VARCHAR LIKE '2027-01-04 12:%'` or `(ts::VARCHAR)[1:10] = '2027-01-04'` finishes at once. A day that some site has is awaited rightly.

A Hive partition has one value, on which any filter can be tried. A partition by `day(ts)` is a range of times, and samples of it prove something only for a condition that keeps order or depends on the date alone.
Any other may pass every day, and so counted as a job without a filter, which asks for whatever has come.

## The fix

`reach/ranges.go` knows three more forms: `starts_with`, a prefix of the text of any length, and a quotient of `epoch`. Any other condition is tried at every quarter of an hour of each range, and at the minutes
and seconds that its text spells (`reach/opaque.go`). The partitions in which it holds count as named. That only adds to what a job waits for, and never lets a partition off.
`hour(ts) = 5` holds in the distant past and future too, so it names no day, and sound nights do not wait. A sample that is drawn by a hash is not tried: it held on a few days by chance, and so seemed to name them.

What remains is [M290](M290.md).

## What it cost

With one such condition, asking which of 1,000 days a job needs takes 0.1 to 0.2 s, and up to 5 s if the condition reads a joined list of constants.

## The test

`check/bugs/M265_pattern_on_iceberg_time_names_no_day.py`, and `TestAFilterNamesIcebergsDaysByAnyPatternOfTheTime` and `TestAFilterNamesIcebergsDaysAsTextOrAsANumber` in `internal/decide/await`, all seen to fail without the fix.

## Attempts to break it

The author of the scan tried three filters in one process on partitions by hour, day, month and year, with four types of column, and each waited rightly.

An independent reader tried 18 filters on five sound tables in one process: weekdays only, weekly, monthly, hourly, and one with a site that began late. A job waited only where it would otherwise have read nothing.
An OR of 30 patterns took 6 s on 1,000 days, and a join by text with a list of hours 5 s, or 11 s on ten years. Costlier conditions were refused: [M317](M317.md), which is fixed, and [M318](M318.md).
The test of patterns failed with the scan turned off.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

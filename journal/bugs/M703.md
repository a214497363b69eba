# M703: A day of an Iceberg table that no site has is not awaited if a filter names a millisecond of it with `strftime` or in DuckDB's own spelling

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M290](M290.md) found it, and it was the first reproduction of [M404](M404.md). While every site lacked yesterday, a job with `strftime(ts, '%d.%m.%Y %H.%M.%S.%g') = '04.01.2027 12.34.56.789'` finished at once, since only whole seconds were tried. So did `ts::VARCHAR LIKE '2027-01-04 12:34:56.789%'`, and one second of a month's partition.

## The fix

The condition's strings are parsed by its own formats, and the scan tries the times that they give, to the microsecond. It also keeps the fraction of a time such as `12:34:56.789`. A day is still named only if the condition is seen to hold in it.

## What it cost

Such jobs now wait. A condition with a format of seconds takes one more query to plan, and its scan is repeated up to four more times, as after a search. That was not timed.

## The test

`TestAFilterNamesIcebergsDayByAFractionOfASecond` in `internal/decide/await`, in which five filters were seen to fail without the fix.

## Attempts to break it

An independent tester ran five filters on an Iceberg table on a real node, three of them with a fraction of a second. All waited for a day that it lacked, and answered within a second for one that it had.
Those three were then warned of the other, missing day, as they were before the fix.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

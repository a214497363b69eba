# M404: A day of an Iceberg table that no site has is not awaited if a filter names less than a second of it, in a spelling of its own

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M290](M290.md) found that this is left. While every site lacks yesterday, a job with `replace(ts::VARCHAR, ':', '') = '2027-01-04 123456.789'` finishes at once, as a job without a filter does.
[M703](M703.md) mended the filters whose time can be parsed by their own `strftime` format, or has DuckDB's spelling, up to four such times in a condition.
The search tries whole seconds. It is also bounded, at 1.5 million calls for the seconds and as many for the minutes. So a single second that cannot be parsed is missed too in a month's partition, on a day that is over a week late,
or among many such conditions; and a single minute where there are hundreds of them. A day that some site has is awaited rightly in every case.

## Why no fix is possible without holding sound nights

A job waits for a day that no site has only if its filter names that day; else every job would wait for tomorrow. So braid must tell a condition that holds at one instant of today from one that holds nowhere, as `ts <> date_trunc('second', ts)` is meant to,
or only in the past. A day has 86 billion instants, and the condition may be any expression. If every undecided one waited for today, or were refused, no job with a pattern of the time could run on a sound night.
M290's second attempt waited only for days that are over, and held such jobs on Mondays. More forms can be taught, but there is no last one.

## The fix

Sound nights are held, unless the filter has an upper bound. A condition that braid cannot decide, and does not see hold on a far-off day, names every date up to tomorrow. See [two dates](../two-dates.md).

## The test

`TestAPatternOfIcebergsTimeNamesEveryDayThatTheRestOfTheFilterPasses` in `internal/decide/await`. `check/bugs/M265_pattern_on_iceberg_time_names_no_day.py` has such a filter on real nodes, and fails at 571efa79.

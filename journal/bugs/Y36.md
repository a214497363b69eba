# Y36: Retention drops a week by its year

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of loading found it at 571efa79. Week 53 of 2020 ran to 3 January 2021, but `year=2020/week=53` expired with 31 December.
`LatestEnd` lengthened a period for a week only if a date named the week. `fiscal_year=2026` went months early in the same way.

## The fix

`endInAnyCalendar` in `period/columns.go` gives each reading of a name its latest end. A year or month beside a week's number ends six days later. Three would do for ISO weeks, but a week may also be filed under its first day.
A fiscal, tax or school year ends a year later, and so do its months and days. So does a year alone with any prefix that does not say that it is the calendar's.
A prefix on a year with a month, as in `event_year=2026/event_month=3`, is too common to be read that way unless it names such a year.

## What it cost

Such partitions stay for six more days, or for up to a year. That includes `event_year=2026` without a month.

## The test

`TestAPeriodEndsAsLateAsAnyCalendarAllows` in `internal/base/period`, twelve of whose names failed without the fix. `check/bugs` has the tester's script.

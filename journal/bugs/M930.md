# M930: A filter on a second date does not wait for the day's last hour

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The random judge of late sites found it, in one of 300 fresh worlds (seed 56086), and it also shows at `c0ecb245`. A table is partitioned by `day=.../hour=.../billed=...`, and every site is late with a day's last hour.
A job that filters on `day` waits for that hour. One that filters on `billed` finishes without it. The cause was not traced; it looks as if the second date is judged by whole days, and that day has rows.

## What was tried

Nothing. It was found after the last fixes, with no time to test one. To try: a filter that does not restrict the table's own date should need the next hour that is due, if it passes the second date of the hour before.

## The fix

The calendar of the second date has no hours, and the first saw a filter that is open. A filter with an upper bound on the other date now also names the nights whose loaded partitions it passes
(`nightsNamedByOthers` in `await/dates.go`). See [two dates](../two-dates.md).

## The test

`TestAFilterOnTheOtherDateNeedsTheUsualHoursOfItsNights` in `internal/decide/await`, and `check/bugs/M930_second_date_does_not_wait_for_a_days_last_hour.py`, which fails at 571efa79.

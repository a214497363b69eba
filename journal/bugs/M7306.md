# M7306: A running total passes over nights in silence once its last run's date has expired.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A wrong answer, with exit code 0 and no warning. Plain use, with a scheduler that stood still. Promise 71: braid "refuses a night that is submitted twice, skips a date, or follows a failed one" (docs/scheduling.md).

A table keeps two days, and its running total is the only lasting record of them. The total runs for day 1. Its scheduler is down for days 2 and 3, and runs day 4.
That run finishes, though day 3 is still in the table, and the total lacks both days for good. Without the retention policy it fails, and names day 3. So the check is off just when the gap is longest.

## The cause

`skips` in `internal/run/driver/skipped.go` tries the earlier runs' filters only on the dates that the table has now (`datesWithRows`). A run whose date has expired passes none of them, and so shows nothing.
By reading, the same follows a drop of that date, or a store's lifecycle rule on an attached table.

## The fix

The calendar in `skipped_dates.go` has the dates that have expired, and 400 more before the table's first, on which only the earlier runs' filters are tried.
Those show where the last run stood after a drop too.

Each of the check's plans has that many more names to judge.

## The test

`check/bugs/M7306_running_total_skips_nights_once_its_last_has_expired.py`, and
`TestANightFailsJustIfTheTotalLacksAnEarlierDay` in `internal/run/driver`.

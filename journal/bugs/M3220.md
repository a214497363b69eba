# M3220: A kept day that every site has skipped reads as empty, once the days before it have expired

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core.

## How it showed

One night is never loaded, and jobs on it wait. Retention later drops the days before it, and still keeps that night. A job over the kept dates, such as `day BETWEEN` the first and the last of them, now finishes without the night. It has no warning and no partial mark.
It takes no fault, and showed in every run: with one site and with two, for `=`, `BETWEEN` and `>=`. With `--seal-by day`, `day >= ` that night finishes too, though no site has sealed it.
Every gap reaches this state as it ages. If one earlier day is still kept, the job waits. So it does if another site has that night.

## The promise

The brief's second promise, and promises 4, 6 and 6a. docs/waiting.md: "A later date does not excuse an earlier one", and only a date that "has expired" need not be delivered. This one has not expired.

## The cause

`Calendar.makeUp` (decide/await/layout.go) makes up unloaded periods only from the table's first *loaded* period on. After expiry that is the day after the gap, so the gap is no candidate, and looks like the time before the table began.
`HistoriesOf` (ledger/nights.go) passes `Retention.Began` only as `Site.Empty`, which makes a site owe dates that others have, and does not move the start of the layout.

## The fix

The calendar is given the days that have expired, and makes up periods from the end of the last of them (`decide/await/expiry.go`). A job that does not name the gap waits only if those days were steady too.

## What it cost

It takes expired periods that came in a row, since a few kept ones cannot show a slower beat. So in a table that is loaded every other day, or on one day of the week, such a gap is still not seen.

## The test

`TestExpiryDoesNotChangeWhichKeptDaysAreOwed`, and `check/bugs/M3220_skipped_day_reads_as_empty_once_the_days_before_it_expire.py`.

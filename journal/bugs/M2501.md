# M2501: A job on a day whose load has failed finishes with no rows and no warning, once retention has passed that day

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

It takes one bad file, and showed in both of two runs. A day's load fails, and no other site has that day. A query on it waits, as it should. Retention then passes the day, and the same query finishes with a count of 0 and exit code 0.
It has no warning if the day is the table's first, or the first of a month. Between two expired days of one month it has only the general warning, and still finishes. On a day that was loaded, the query fails.

## The promise

The brief's second promise, and promises 17e and 38b. docs/retention.md says that a job with a lower bound among the expired dates fails at once.

## The cause

Two tests of expiry disagree. `Table.settles` (internal/ledger/failed_load.go) ends the debt by `HasExpired`, which holds for every date up to the newest that has expired. But `noteExpired` (internal/run/driver/late_dates.go)
goes by `Expired`, `Gone` and `PassedOver`, which have only days that had rows or were skipped by a load. A day that was only owed is in none of them. M367 was the same gap for skipped files.

## The fix

When a sweep, or a load that skips old files, settles a failed load, `Retention.withOwed` adds its days to `Gone` and `PassedOver`.

This covers only failures that are on record at that time. A load that is still open and fails later, and days that were dropped or only awaited, are not recorded. Those have not been played.

## What it cost

A job without a filter on the date is warned of those days whatever its other filters are, as with skipped files.

## The test

`TestADayThatWasOnlyOwedIsRecordedAsExpired` in `internal/ledger`, and the tester's script in `check/bugs`.

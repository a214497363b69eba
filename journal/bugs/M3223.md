# M3223: A job on a day that a site never delivered finishes unwarned, once retention has passed that day

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core.

## How it showed

Site b never loads one day, and `WHERE day = ... AND k > 1000` waits for it. Retention then passes that day, and the job finishes with a count of 0, no warning and no partial mark. A job that was waiting meanwhile finishes by itself, and is not stale once b offers the files.
Had b delivered the day, the job would fail as "expired". It takes no fault, and showed in every run.

If every site has skipped the day, no other filter is needed. `WHERE day = ...` then gives 0: with only the general warning if the day lies between expired ones, also under `--seal-by day`, and with none if it comes after the newest of them.

## The promise

The brief's second promise, and promises 4 and 17e. docs/retention.md: a job with "a lower bound among the expired dates" fails at once.

## The cause

It is the case that [M2501](M2501.md) left unplayed. `Dates.Judge` and `MissingInput.add` end the wait by `HasExpired`. But `noteExpired` (run/driver/late_dates.go) goes by the bounds of the rows that were loaded, and by `Gone` and `PassedOver`, and a day that was only awaited is in none of them for that site.
`Dates.Skipped` (decide/await/skipped.go) works out just these days as the horizon moves, but returns at once unless the table has several dates.

## The fix

As days expire, those for which a job without a filter waits are added to `Gone` and `PassedOver` (`withAwaited` in ledger/nights.go). A site that has been removed owes none.
A day after the newest expired one is still awaited, by the fix of [M3220](M3220.md).

## What it cost

From then on, only a filter on the partition's date rules that day out, as for any skipped file. Days that expired before this fix are not known.
A gap that only a filter which names it would wait for, as in a table without a steady beat, is not recorded.

## The test

`TestADayThatJobsWaitForCountsAsSkippedOnceItHasExpired`, and `check/bugs/M3223_job_finishes_unwarned_once_the_day_that_it_awaited_expires.py`.

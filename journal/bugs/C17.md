# C17: Dates that have once expired stay "expired" after they are loaded again

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

A policy is set by mistake, and ended with `retain --forever`. The files are loaded again, and each load is confirmed. Every job that names one of those dates still fails, for ever, with "the rows … have expired", unless its output is marked as partial. Worse, jobs no longer wait for the seals of those dates. One with only an upper bound finished while a declared site had yet to load, with 100 of 200 rows and only a warning, against promises 4 and 6. The same must follow from a longer `--days`. Only dropping the whole table clears it. This is the natural way to recover from a wrong policy, and from C3.

Cause: `Retention.Expired` (ledger/retention.go:39) only grows, and `HasExpired` is asked without regard to the present policy. Fix: let a date count as expired only while the policy would drop it, or no site has loaded it since.

Evidence: reproduced 2 of 2 times with C17_reloaded_dates_stay_expired.py.

## The fix

The head records which days have expired, and whether the policy has been lengthened or ended since. If so, a day that any site has loaded again is no longer expired: jobs wait for
the other sites' rows or seals of it, and only a job that names a day which is still gone fails.

## What it cost

The head has up to 52 spans of days, and one partition's name for each site.

## The test

`TestADateThatIsLoadedAgainIsNoLongerExpired`, seen to fail without the fix.

## Attempts to break it

An independent reader found nothing wrong with dates that come back, by reading alone. Two faults in which jobs fail for expired dates are in [Waiting by default](../waiting-by-default.md#attempts-to-break-it).

Another played it on real processes: a longer policy, one site back and then both, a failed load in between, a second expiry and `--forever`. All held but one: a failed load of dates that no site had back held no job ([M139](M139.md)).

# M3221: A missing region stops holding jobs once the days that had it have expired

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core.

## How it showed

A site loads `region=eu` and `region=us` every day. Then the export of `us` stops, and jobs wait: "without its usual region=us". Once retention has dropped the last days that had it, the same job on the newest day finishes with `eu` alone. It has no warning, and nobody has sealed anything.
It takes no fault, and showed in every run, in three forms:

- The region has been missing for as many days as the table keeps. `region = 'us'` then gives 0.
- The table keeps one day, and that day lacks the region. So such a table never waits for a label.
- The oldest kept day lacks the region, and all days before and after it had it. Every such hole reaches this state as it ages, and a job over all kept dates then finishes without it.

## The promise

The brief's second promise, and promise 6a. docs/waiting.md: "A site must deliver its usual labels and hours on every date that it has not sealed", and a label "stops being usual when the site has sealed three days in a row without it".

## The cause

`history.missingLabels` and `series.gaps` (decide/await/habits.go) learn what is usual only from partitions that the table has now, and only from those before the gap. Expiry (`txn.expire`, ledger/retention.go) keeps no sign of a site's labels.

## The fix

As retention moves on, each site's first missing partition of each usual label is kept in the table's head (`Retention.Lacking`, decide/await/lacking.go). The label is owed from there until it is back, or the site has sealed three days in a row without it. So a wait goes on, and no new one begins.

## What remains

The second form is a limit: a table that keeps under three days shows no habit. Keeping the labels of expired days was rejected by reasoning. With so few days, a column whose values come and go would look steady, and would hold every night. Such a table needs `--seal-by` or a stated watermark.

## The test

`TestALabelStaysOwedOnceTheDaysThatHadItHaveExpired`, and `check/bugs/M3221_missing_region_is_forgotten_as_older_days_expire.py`.

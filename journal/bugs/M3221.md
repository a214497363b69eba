# M3221: A missing region stops holding jobs once the days that had it have expired

Kind: wrong answer
Status: open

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

## The proposed fix

Keep each site's usual labels as they were when the horizon moved, as `skippedBy` does for nights, and start the series from them. That needs a field in the table's head.
Without one, the third form can be mended alone: if a site's first kept day follows an expired one, it owes the labels of its next three days.

## Why it is open

No stored record has a site's labels of an expired day, so the first two forms cannot be fixed without a new disk format.
The fix of the third form alone was rejected by reasoning, and not built. The day before a new region began has the same kept partitions as a day that lacks an old one, so each new region would stop jobs once that day was the oldest.
Since [M3223](M3223.md), a day that expires while its label is still awaited counts as skipped.

`check/bugs/M3221_missing_region_is_forgotten_as_older_days_expire.py` shows it.

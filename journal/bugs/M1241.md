# M1241: A lifecycle rule stops all jobs on an attached table after some 250 nights

Kind: broken promise
Status: fixed

## How it showed, and its cause

Its author saw it in [the rule for attached rows](../attached-rows.md). Each removed day stayed an incomplete partition, and 4 KB of
their names became the name that stands for all. The lister's record did the same after 20,000 names and markers.

## The fix

All but the newest 64 dates become a range, in both records. A marker that lay within such a date is no longer awaited, since the date
itself holds its jobs.

## The tests

`TestJobsOnRecentDaysGoOnWhileALifecycleRuleRemovesOldOnes` in `internal/run/attach`, and `span_test.go` in `internal/decide/intact`.

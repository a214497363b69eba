# M924: After an upgrade, jobs wait for a file that is now hidden

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester of the fix of [M641](M641.md) found it; that fix caused it. An earlier release listed a file such as `_a=1.csv` in an attached partition with a `_SUCCESS`. This release passes over it, so `thinned` in `attach/vanished.go` takes it for lost, and jobs on that partition wait.

## What was tried

No fix was tried, since it was reproduced only after the round's last fixes. M641's fix stays, since that was a wrong answer. A recorded file whose name is hidden should not count among those that the partition had.

## The fix

A recorded file whose name is hidden is left out of what [the rule for attached rows](../attached-rows.md) must account for. If 571efa79 has already recorded the wait, `braid attach` ends it.

## The test

`TestFilesThatWereListedWithoutAPlaceGetOneFromTheirSplits` in `internal/run/attach`.

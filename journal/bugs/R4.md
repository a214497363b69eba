# R4: An old node leaves a newer job out of the listings that guard deletions

Kind: lost data
Status: fixed

## How it showed, and its cause

A review of 571efa79 found it. It is [M1151](M1151.md), which has the cause, the fix and its cost.

## The test

The review's case only logged the decoding of a job with a longer pin, and was not played itself. `TestAJobWithAnUnknownFieldInAPinIsListedAndNotMovedToAnotherKey` in `internal/ledger` has such a job,
and `TestNothingIsDeletedThatAnUndecodableJobMayRead` has one that cannot be read at all. Both pass.

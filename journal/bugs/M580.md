# M580: A running job does not hear of a cut-off site's failed load for a date that has expired since its pin

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M325](M325.md) found it by reading, and reproduced it in a Go test. A load of the oldest date that a table keeps fails at a site that is cut off. A job pins that date, the date expires, and only then does the site tell the ledger.
The ledger notes no failure for an expired date (`lacking`, in `ledger/announce.go`). So the job finishes with the other sites' rows of that date, and without those.

## The fix

For a table whose rows expire, the record of a delayed notice now has the oldest 32 partitions for which it found new files. Those are compared with the expired loads that jobs still hold, so a loader that is given a whole folder owes nothing for its old files.
A job that has pinned such a date starts again once that has expired, and then fails with the reason, since those rows can no longer be loaded.

## What it cost

A delayed notice of such a table reads its loads' lists of files a second time. The record of a delay has a new field. The job also fails if that load was forgone and its date then expired, both before the driver heard the site.

## The test

`TestAJobHearsOfALateLoadForADateThatHasExpiredSinceItsPin`, in `internal/run/driver`, whose first case was seen to fail before the fix. It was not tried on real processes.

## Attempts to break it

An independent tester only read the change, and saw no fault in it. Nothing was run, so it has still not been tried on real processes.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.

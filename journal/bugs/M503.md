# M503: A day's seal outlives the part that a revert takes away

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked M341's fix found it. A replacement corrected `region=eu` and added `region=us`, the day was sealed, and the load was reverted. The seal stayed, so jobs finished without `region=us` and its reload was refused.
A revert kept a seal if any partition under it came back.

## The fix

A revert is a drop of the partitions that do not come back, and shares that code (`txn.lose`): every seal over one of them goes, and a setback warns the jobs that may read them.

## What it cost

After the revert of a load that had added partitions, jobs on their dates are warned until the site loads or seals them. On a table with `--seal-by` they wait for the new seal.

## The test

`TestARevertTakesTheSealOfADayOfWhichAPartDoesNotComeBack` in `internal/ledger`, which was seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

On real nodes, an independent tester reverted a replacement that had added a label to a sealed day. The job was warned, or waited on a table with `--seal-by`, until the label was loaded and sealed again.
The revert of a replacement that had added nothing left neither a wait nor a warning. Nothing broke.

# M336: Once replaced rows are let go, a repeat passes off the old answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. A site corrected a day with `load --replace`, and was then drained. The repeat of a request that had read the old rows exited with 0, and `get` did not warn.
Only the mark on the replaced rows told of the correction, and it is taken off after a day, or by a drain.

## The fix

Whatever takes such a mark off notes a removal, as a drop does, with the versions that had the rows (`withReleased` in `ledger/removal.go`). So a job that read rows which a revert brought back is not refused.

## What it cost

A field in the table's head. It keeps eight removals of eight partitions, and merges older ones. So after many corrections, or one of more than eight partitions, the repeat of a job that is older than those may be refused though it read none of their partitions.

## The test

`TestAReplacementIsRememberedOnceItsOldRowsAreLetGo` in `internal/ledger`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester played a dozen orders of a job, replacements, reverts and drops on real nodes, and repeated each request before and after a drain. One was wrong: after a replacement, its revert and a second replacement, the drain made the repeat pass with no warning (M482).
The cost comes sooner than is said above: one replacement of nine other days, once let go, had a sound repeat refused, and one of eight did not.

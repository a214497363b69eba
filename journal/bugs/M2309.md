# M2309: A scrub panics if its member is given a snapshot just then

Kind: crash or hang
Status: fixed

## How it showed, and its cause

`TestAScrubPassesMembersThatRestartAndAreGivenSnapshotsUnderLoad` panicked once on a crowded machine, in `ForceCommit`.
Etcd puts a snapshot's database in place and closes the old one. The scrub had fetched the old one just before, and committed to it just after.

## The fix

The scrub commits through etcd's store, whose lock excludes the exchange. After it has begun its read, it checks that the database is still the member's.

`keepNotingApplied` and `Reach` have the same gap, of a few instructions. They run many times a second, and the store's lock would make each wait for the longest read, so they stay.
There the panic ends only the member's process, which its node starts again.

## What it cost

Once a minute, reads wait for one commit.

## The test

That test meets the race only rarely. No test holds etcd at that step, so the fix rests on reading etcd's `applySnapshot`.

# M139: A load that brings expired dates back is not awaited, and holds no job if it fails

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [C17](C17.md). A policy was ended with `retain --forever`, and the load of the old files failed. A job without a filter finished without them, with only the usual
warning of expired rows. A date counted as expired until some site had committed it again, and nobody owes what has expired.

## The fix

Once the policy has been lengthened or ended, an open load of such dates is awaited, and one that fails is owed like any other.

## What it cost

Nothing.

## The test

Three cases of `TestWhatBecomesOfAnAwaitedLoad` in `internal/run/driver`, of which the two that must wait were seen to fail without the fix.

## Attempts to break it

On real processes, a failed load of an expired day held no job while the policy stood, nor after it was lengthened by too little to keep that day. Once it was lengthened enough, such a failure held
a job without a filter and none on a newer day, and its repeat released them. Its test failed with the fix undone.

# M225: The second of two sites deletes its copy of the ledger before another there has caught up

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M230](M230.md). The learner that a draining site keeps lost its seat after 5 s of silence, as in any restart. When its node came back, it deleted its copy and began a new one.
On real nodes, the other site was wiped at that moment, and a finished output could no longer be fetched.

The same gap had two more ways in. A draining site's voters were removed without waiting for its new learner. And the learner of a draining node was removed while its successor at that site was still catching up.

## The fix

A silent learner at the draining site keeps its seat until another there serves, and the site's voters wait for a learner that is catching up (`voter/witness.go`). A learner that is leaving waits for its successor (`voter/seating.go`).

## What it cost

The drain of one of two sites takes as long as its learner needs to catch up.

## The test

`TestADrainingSiteLosesNoCopyBeforeItsWitnessServes` and a new case of `TestSeating`, which failed without the fix. The run on real nodes was repeated: the learner kept its seat, and the output was fetched.

## Attempts to break it

An independent reader drained two of three real sites, in turn and at once, and one got its learner each time. With one of three sites drained, and two or three nodes at a site that stayed, two sites had a database at every look. With one node at each they did not: see [M282](M282.md).

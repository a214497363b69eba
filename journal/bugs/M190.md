# M190: A stage waits minutes for a broadcast to reach sites that it does not need

Kind: broken promise
Status: fixed

## How it showed, and its cause

One of 16,000 fresh seeds of the simulator's chaos, 2007100328, ended 10 s after its limit, with the right answer. One site held all of a stage's rows and the broadcast that it reads.
The router commits a group only when the job's links have room, and the broadcast filled them for two minutes on its way to the other sites. So no group was reduced until it had arrived, though none of those sites was needed.

## The fix

While a broadcast is over 12 s from some site, a stage that reads it may always have one group under way (`job/route/commit.go`), as a stage that makes a lost part again already could. The seed's job ends at 196 s, where it ended at 276 s.

## What it cost

Nothing.

## The test

`TestASiteThatHasABroadcastReducesWhileItIsOnItsWayToTheOthers` plays the seed, and failed without the fix.

## Attempts to break it

2,000 fresh seeds of the simulator were played with its draws changed, so that every job has two or more stages, four in five later stages read a broadcast, and rows are large. No job was late or wrong.
With this fix and [B14](B14.md)'s `passOverLate` undone, none was either, and the jobs' mean time was the same within 0.1%, so the fix neither harms nor often helps. The test then fails. It was not tried on real processes.

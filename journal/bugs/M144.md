# M144: Healing takes time as the square of the number of lost loads

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Since [L1](L1.md), each load is healed in a round of its own. Every round offered all the files that were left, and asked the nodes about all their loads. 120 small loads took 90 s, so ninety nights of hourly loads would have taken hours.

## The fix

The first round sorts the other lost files by load, and the loader offers each load's files by themselves. Files whose bytes two loads have in one partition are still offered together, since only that tells which is which.

## What it cost

The protocol gains `BeginLoadResponse.later_heals`. Each round still reads the lists of the other loads in its partitions, as any load does.

## The test

`TestHealingManyLoadsOffersEachFileOnlyTwice` in `internal/ledger`, which failed without the fix.

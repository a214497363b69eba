# M144: Healing takes time as the square of the number of lost loads

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Since [L1](L1.md), each load is healed in a round of its own. Every round offered all the files that were left, and asked the nodes about all their loads. So the work grew with the loads times their files.

## The fix

The first round sorts the other lost files by load, and the loader offers each load's files by themselves. Files whose bytes two loads have in one partition are still offered together, since only that tells which is which.

On real nodes that shared three busy cores, 120 loads of 200 files were healed in 62 s, and in 91 s before. With one file each it was 23 s and 25 s: a round costs about 0.2 s, as any load does.

## What it cost

The protocol gains `BeginLoadResponse.later_heals`. Each round still reads the lists of the other loads in its partitions, as any load does.

## The test

`TestHealingManyLoadsOffersEachFileOnlyTwice` in `internal/ledger`, which failed without the fix.

## Attempts to break it

On real nodes, an independent reader made 25 loads over seven partitions, two of them with equal files in one partition, and wiped the site. The heal was killed four times, after 1 to 2.5 s, and then finished. The count and the sum were as before, and a later load added only its own rows.

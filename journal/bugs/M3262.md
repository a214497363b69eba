# M3262: Two keepers with new disks end the wait for a failed load that the third still has, and jobs finish without its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e. [M3190](M3190.md) names the case as one that its fix leaves.

## How it showed

A load fails at a site of four nodes while the ledger is out of reach. Its three keepers are killed. One returns with an empty disk, and jobs wait, which is the control.
A second returns with an empty disk. A job then gives a sum of 1, where the files make 101, with exit code 0 and no warning. When the third returns with its disk, it reports the failure. It showed in every run.

## The promise

A failed load holds every job that may read its partitions (docs/waiting.md). A node that comes back with an empty disk catches up before it answers. One copy of the notice and a pointer to it were never lost.

## The cause

`tendPointers` (storage/outbox/pointer.go) takes two keepers that lack the notice for proof of its delivery, and deletes the pointer. `stranded` stops speaking for it as soon as two keepers are up.

## The fix

Only a keeper that has caught up is a witness, as [M3261](M3261.md) describes. A pointer holds jobs whenever one of its keepers is down, until `tendPointers` drops it.
That loop asks keepers for their own notices only, with `false` in the existing request. Otherwise two nodes that each have a pointer to the other would keep both for as long as a third is down.

## What it cost

With one keeper down, jobs on the table wait up to 2 s more after the notice has been delivered.

## The test

`TestTwoKeepersWithNewDisksDoNotEndAPointer` fails without the fix. The tester's script was replayed by hand.

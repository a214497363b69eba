# Z8: A disk from before a restore passes for current

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A lone node was given back a copy of its data from before a restore, and summed 1 for 1001. A restore gives a new seat, so the cause is that of [T1](T1.md).

## The fix

That of T1. A folder whose era is below `ledger-era` is old too, which covers a node that has had no seat since the restore.

## What it cost

Once a node has started from a restore, putting its old folder back no longer undoes that. Run `braid restore --own-copy` on the old folder instead.

## The test

`TestADiskOfAnEarlierSeatIsOld`, with each of the two files alone.
`check/bugs/Z8_disk_from_before_a_restore_passes_for_current.py` plays it on real processes.

# L2: A load that was healed in part is "dropped", and its healed rows go on counting

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md says that `braid drop --table scans --load LOAD` drops that load. A load of two partitions is lost, and one of them is healed, which is the documented way: "a partition at a time". A drop by the load's id then exits with 0 and says "dropped", but takes only the partition that was not healed. Jobs count the other's rows, without a warning. It also meets a load of which only some splits were lost. It needs a drop by id after a heal, so it is rare, and `braid loads` does list the rest, under a new id.

The healed rows belong to a new load, which does not remember the old one's id (ledger/heal.go:184), and a selection compares only ids (ledger/drop.go:23). Record which load a heal stands for, and select by that too. With L1 fixed there is exactly one.

Reproduced 3 of 3 times with L2_drop_of_a_healed_load_leaves_rows.py.

## The fix

A healed or moved load lists the ids that its rows had before (`Load.Was`), and a selection by id matches any of them.

## What it cost

The format gains `Load.Was`: one id for each move or heal.

## The test

`TestALoadIsDroppedByItsFirstIDAfterHealsAndMoves`, which failed without the fix.

## Attempts to break it

See [L1](L1.md).

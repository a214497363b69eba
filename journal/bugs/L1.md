# L1: A heal merges loads, and the drop that braid then advises takes other loads' rows

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md says that `--load` drops "one load", and that a heal only puts files "in place of the lost rows". But all the loads that one command heals become one, with the newest's time and no note in `braid loads`. Later `revert` is refused because that load "has added to p=3 since", and advises `braid drop --load`. Without the heal this removes one stray file. After it, it also removes every other partition that was healed, prints only "dropped", and cannot be undone. After a wiped site that is the site's whole history. In a table without partitions, a corrected file gets the same advice (ledger/offer.go:415; seen, not followed). It needs a heal, and then an ordinary correction.

`heal` (ledger/heal.go:114) takes partitions of any loads together. Heal one load in each round, as is done for dropped columns; the loader already loops. Also give the advice at replace.go:483 a `--partition`.

Reproduced 3 of 3 times with L1_heal_merges_loads_and_drop_takes_all.py.

## The fix

A round of healing takes the partitions of one load only, and the new load takes on that one's time, origin and ids. The drop that a refused revert advises names the partition.

## What it cost

A command that heals many loads takes a round for each (see [M144](M144.md)). The protocol gains `BeginLoadRequest.has_healed`, so that only the first round waits for nodes that may be starting.

## The test

`TestHealedLoadsStayApart` and `TestTheDropThatARefusedRevertAdvisesNamesThePartition`. Both failed without the fix.

## Attempts to break it

The random test of [C1](C1.md) heals loads at heirs, again and again, and reverts them by their first ids. A run of real nodes healed three loads at an heir, and dropped one by its first id. Neither found a fault.

Another reader healed 24 loads of Parquet files on real nodes: with three of five disks lost, with all lost, with the loader killed four times and a node twice, during a drain that waited for them, and at the heir.
After each, the rows' hash and the number of loads were as before.

# M7053: A lost batch or fold can be healed only by one command that has all its loaders' files.

Kind: lost data
Status: fixed

## Who found it

It was a known limit, in journal/publishing-and-folds.md.

## How it showed

Many loaders each load a small file, and the site merges those loads. The merged load's copies are lost. Each loader still has its file, but its load is refused, since the others' are not there. That also stops its loads of new files.

## The cause

A heal was one load that took the place of a whole partition of another.

## The fix

Each command now commits a part of the heal, which no job reads, and says how many files are still missing. When the parts have every file of a partition, the site's lead makes one load of them and swaps it in (internal/ledger/tabledb/heal_parts.go). The lost load stays as it is until then.
The cost is one stored field, and up to 20 s between the last file and the swap. Parts are kept for a day. Every file of the partition is still needed, even if only some of its splits are lost, and a site that is draining still needs them in one command.

## The test

`TestALostFoldIsHealedByManyCommands` in run/fold, and
`check/bugs/M7053_lost_batch_cannot_be_healed_by_its_loaders.py`.

# C19: A load of about a terabyte can never be handed to an heir

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: a site's input moves "once three nodes there have read their copies back". The heir's lead asks its nodes for that one after another, and each reads and syncs its files one after another. So three times the load is read at the speed of one disk. The whole call has one hour, and the next try begins again at the first file; after ten, the copies are thrown away and sent anew. At the 100 MB/s that store/remote.go takes for a slow disk, the limit is a load of 120 GB, and at 1 GB/s one of 1.2 TB. The guide's Hamburg loads about 5 TB a night.

Cause: membership/heir.go:241 (the loop over `byNode`), store/vouch.go:70, and `inheritLimit` at heir.go:31. Fix: ask the nodes side by side, and let the limit grow with the bytes, or run only while there is no progress.

Evidence: by reading.

## The fix

The heir's nodes read their copies at the same time, and the limit of an hour grows by the time in which a disk of 10 MB/s would write and read the whole load (`membership/heir.go`).

## What it cost

An heir that stays its site's lead but makes no progress is waited for longer. No load of that size has been moved; the tests are of the two causes.

## The test

`TestAnHeirsNodesReadTheirCopiesAtTheSameTime` and `TestAnHeirHasTimeToWriteAndReadALoadOfTerabytesOnOneDisk`, in `internal/serve/membership`. Both were seen to fail without the fix.

## Attempts to break it

No load of that size was tried. An independent reader handed over one load of 1,200 splits, which has pages of statistics, after one of its partitions had been dropped. Filters on those statistics gave the same answers after the removal and a restart of the heir,
and a repeat of the load there added just the dropped file. In another cluster a site with a private node was drained to one with five private nodes in two racks, and then one of those was. Each file lay in three racks after either step, counting the open node as one.

# M645: A `_SUCCESS` at the table's top ends the wait for a partition's own

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. A partition had a marker of its own, below another at the top. It was removed and written again. The job waited for one listing, and at the next finished with the first new file only. Once the old files had left the ledger, braid remembered only that the partition had had some marker, and the one at the top was enough. [M646](M646.md) and [M648](M648.md) have the same cause.

## The fix

Each attached file now records which folder had its nearest marker. The attachment remembers, for each such folder and each partition, how many markers lay in or above it, until it has files under that many again. A marker may still move up or down the tree.

A sibling was mended with it. A vanished partition or date that lay under several markers counted as back with the first of them. Now its rows are counted, unless all its files had the same nearest marker and that has gone.

## What it cost

The ledger's records have two more optional fields, and the format is still 4. The first listing after an upgrade records the marked partitions again, and reads no file for it. A partition or date under several markers that a job has seen empty, and that comes back with fewer rows, held jobs until [M834](M834.md) was fixed. One that is written again with only one of the two markers that it had holds them until `braid attach` is repeated ([M830](M830.md)).

## The test

`TestAFolderThatIsWrittenAgainHoldsJobsUntilItsOwnMarkerIsBack` in `internal/run/attach`, whose case "below another marker" failed before the fix. So did `TestTheMarkerOfOneFolderDoesNotBringBackAnother`, for the sibling. `TestNoMarkerIsAwaitedThatHasMovedOrNeverWas` has sound cases. The tester's script was run again, and was right.

## Attempts to break it

An independent tester ran some 25 layouts on a real node, before and after the fix, among them compactions, backfills and a marker that moves, and upgraded a node that had unfinished partitions.
Two finished rewrites that were read at c0ecb245 held jobs, as the cost above says: an overwrite of a table in which a day also had its own marker (M830), and a rerun with fewer rows of a day with several markers (M834).
One marker was enough for the latter in the first listing after an upgrade.

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

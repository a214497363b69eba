# M833: When both folders of a partition are written again, the first that is back stands for all

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9, as a gap in [M646](M646.md). `north/day=X` and `south/day=X` each had a marker. Both were removed, and the first was written again. A job finished without the second, since only folders that had files were judged.

## The fix

When a partition that lay in several folders loses the marker of one, the attachment records those folders. Jobs wait until all their markers are back, however many rows have come. The wait also ends when the partition has finished files under a marker in another folder, since its files have then moved.

## What it cost

An attachment's record has one more optional field, and the format is still 4. If one marked folder of a partition is merged into another that it had, jobs wait until `braid attach` is repeated, since that looks the same. If over 1,000 partitions lack a folder, all jobs on the table wait for it.

## The test

`TestAPartitionWaitsForEachOfItsMarkedFolders` in `internal/run/attach`, whose case "at once" failed before the fix. `TestFoldersThatARecordCannotNameAreStillAwaited` covers the overflow. The tester's script was run again, and was right.

## Attempts to break it

On a real node, another tester brought back one of two folders with more rows than both had had. Jobs waited until the other was back with its marker. A renamed folder, markers that moved up a level, and a folder that came back with only its marker held nothing.
A folder that was merged into the marked one above it held jobs, as it did before this fix but not at c0ecb245 ([M915](M915.md)).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

# M648: When over 64 attached partitions are written again, the older ones are read half written

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. A table of 70 days under one marker was removed and refilled. A job for the second day finished when that day's first file came. Only the newest 64 emptied partitions were remembered, and the rest were simply forgotten.

## The fix

The record of [M645](M645.md) holds 2,000 folders and partitions. If there are more, none is forgotten: from then on every new file must have as many markers above it as the most that any of them had.

## What it cost

An attachment's record may be some 20 kB larger. After such an overflow, a new file with fewer markers holds jobs until they come, or `braid attach` is repeated.

## The test

`TestEveryPartitionOfALargeRewriteWaitsForTheMarker` in `internal/run/attach`, which failed before the fix. `TestMarkersThatARecordCannotNameAreStillAwaited` covers the overflow and the records of earlier releases. The tester's script was run again, and was right.

## Attempts to break it

An independent tester wrote 80 days again under one marker on a real node. Jobs waited at three stages, and were right once it was back. After 1,100 marked partitions had been removed, jobs on later days ran.

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

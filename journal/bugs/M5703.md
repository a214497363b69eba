# M5703: A table is never compacted once its small inserts have over 100,000 partitions between them.

Kind: other promise
Status: open

## Who found it

The tester of the limits on one machine, at a97ca6ca.

## How it showed

Other promise, and minor. Plain use. It breaks "Braid compacts tables in the background. Deleted rows stay on disk until then" (docs/tables.md).

Forty inserts each write 3,000 new partitions, far below the limit of 100,000 for one statement. The table's compaction then fails with "a statement may write 100000 partitions ...; partition the table by a column with fewer or shorter values". So did the next two, which is as many as the script waits for.
The rows stay right, but the small files are not merged, and the owner gets failed jobs that nobody submitted. With 1,000 partitions in each insert, the first compaction finishes. It repeated 2 times in 2.

## The cause

`choose` and `batchOf` (run/compact/choose.go) bound a compaction by bytes and segments, but not by partitions. A merge of small outputs is marked `indivisible`, so each later try takes the same rows, after a wait that doubles.

## The fix

None yet. The finder proposed this. A compaction must be chosen within every limit that its job will meet, and one that fails on a limit should be tried smaller.

## The test

`check/bugs/M5703_compaction_fails_on_many_partitions.py`.

# M731: A load or an attach may convert a wrong byte that its checks do not see

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M327](M327.md) found it among that bug's siblings. A node checked its copy of a source after it had converted it, so a byte that was wrong only meanwhile went into the table.
A loader that converts a file itself compared only the file's size and time. And a new split's count of rows and its columns' bounds, by which jobs skip it, came from reads that nothing checked.

## The fix

All three use M327's checksums of reads (`kernel.WithChecked`, `measureAll`). The bytes that were parsed must be those that have the file's hash. If a node finds otherwise, the load turns to another node. If the loader does, the load fails and can be repeated.

## What it cost

Each split is hashed once more, and so is each source that the loader converts itself. Neither was measured. A source that is changed during its load, with its size and time kept, now fails that load.

## The test

`TestEveryWrongByteThatChangesAConversionIsSeenInItsReads` and `TestAFileThatIsWrongOnlyWhileItIsConvertedFailsTheCheck` in `internal/kernel`, and `TestTheLoaderConvertsOnlyTheBytesThatNamedAFile` in `internal/run/load`.
They call functions that the fix added, and were seen to fail with its checks taken out. No test garbles the reads that take a split's bounds.

## Attempts to break it

An independent tester looked for false alarms on a real node, with Parquet, CSV and JSON lines, gzip, zstd, UTF-16, hard and symbolic links, and empty files. All 20 loads and attachments had the right counts and sums. No read was garbled on purpose.

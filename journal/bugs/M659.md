# M659: Parquet files that were joined by `cat` load with half their rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it on real processes. The last file's footer was read, and its offsets led to the first file's pages. Nothing looked at what lay between the last page and that footer.

## The fix

A file is refused if one Parquet file ends and another begins after its last page (`checkPages` in `kernel/pages.go`).

## What it cost

The indexes and the footer of each Parquet file are read once more.

## The test

`TestParquetFilesThatWereJoinedEndToEndAreRefused` in `internal/run/load`. It failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester joined Parquet files for a real node. With an empty file first, the load was refused. With an empty file last, it succeeded with no rows, as it did before the fix (M831). A sound file of 2.5 million rows loaded.

# M647: A file without rows hides the loss of another from a complete attached partition

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. A partition had a marker, a file with only a header, and two with rows. One of those was deleted, and a job finished without its rows. Empty files were counted among those that stayed, but not among those that it had had. A `chmod` of a file that stayed hid the loss too, since its new version seemed to have come in the lost one's place.

## The fix

Only files with rows are counted, on both sides. The count is made again once the new files have been read, and one that has the bytes of an old file of its partition is that file.

## What it cost

A complete partition that is written again with some of the very same files, and no others, holds jobs until `braid attach` is repeated. That cannot be told from a loss.

## The test

`TestNeitherAFileWithoutRowsNorANewModeHidesTheLossOfAFile` in `internal/run/attach`, whose three cases failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

An independent tester lost a Parquet file beside an empty one on a real node, and changed the modes of the rest. Jobs waited until it was back. A rerun with the same bytes, and a `chmod` of a whole partition, held nothing.
A correction that leaves one file only its header held jobs, which it did not at c0ecb245 (M832). A `chmod` still hid the loss where only an empty file stayed (M835).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

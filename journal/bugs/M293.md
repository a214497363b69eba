# M293: A vanished partition is forgotten after a copy that brought no rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M264](M264.md), on real processes. An attached day vanished. A copy began, a job saw its file while that was empty, and the copy failed and deleted the file. The next job did not wait for the day.
It was no longer among the vanished partitions, since it had had a file again, and it did not vanish anew, since that file had had no rows.

## The fix

A partition that is partly back vanishes again when its files go, whether or not they had rows.

## What it cost

Nothing.

## The test

`TestAVanishedPartitionIsStillMissingAfterACopyThatBroughtNoRows` in `internal/run/attach`, seen to fail without the fix.

## Attempts to break it

An independent reader tried a day with two subfolders, on a cluster in one process. Empty files came and went in one subfolder and then in the other, one came back whole before the other, and a single subfolder vanished.
Each held the job. A job on another day ran, and the files' return or a repeated `braid attach` ended the wait, also when no job had seen the empty file go.

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

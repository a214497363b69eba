# M264: A vanished partition counts as back while its last file is being copied

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M133](M133.md), on real processes. A day of four files vanished and was copied back. A job finished with 35 of 40 rows while the fourth file was still empty, since the day
had as many files as before. A partition of one file was not watched at all. And one that had come back with more rows, and vanished again by the next listing, was held only to its earlier number.

## The fix

Only rows count, in partitions of any number of files, and they are counted anew each time that a whole partition vanishes.

## What it cost

If a job has seen a partition empty, and it is then written anew with fewer rows and no marker, `braid attach` must be repeated. Before, that was so only if it had fewer files too.

## The test

New lines of `TestAVanishedPartitionIsNotBackWithItsFirstFile` in `internal/run/attach`, seen to fail without the fix.

## Attempts to break it

An independent reader brought a vanished day back as an empty file and as a header alone, on real processes, and jobs waited. When that file went again, the day was forgotten, which is [M293](M293.md).
A day that came back whole held no job.

This fix has since been replaced by [the rule for attached rows](../attached-rows.md).

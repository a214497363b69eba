# M832: A correction that leaves one file without rows holds jobs for good

Kind: broken promise
Status: no bug

## How it showed, and its cause

A tester of the fixes found it, at 779e06c9. The fix of [M647](M647.md) had caused it. A marked partition with two files was written again, one with the same bytes and the other with only its header. Jobs waited until `braid attach` was repeated, since no file without rows was counted.

## The fix

A file without rows takes a lost one's place if it has that one's name, or if all the partition's names are new and it has more such files than before. A file of no bytes never does.

## What it cost

A file that is cut to exactly its header is taken for a correction, as one that is cut to its first row always was. An empty file of a new name, beside files that keep theirs, still looks like M647 and holds jobs. So does one that comes after a job has seen the loss.

## The test

`TestACorrectionMayLeaveAFileOnlyItsHeader` in `internal/run/attach`, whose case "under new names" failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

On a real node, another tester cut one of a marked day's files to its header, and the job finished. A loss beside files that were only renamed, one of them empty, still held jobs.
A file of no bytes did hide its loss when no other file had changed, as at c0ecb245. Since this fix a gzip of no bytes does so beside a changed file too ([M910](M910.md)).

This fix has since been replaced by [the rule for attached rows](../attached-rows.md), under which such a correction waits for `braid attach`.
Its test is now `TestAFileThatIsLeftWithoutRowsHoldsJobsUntilTheUserAcceptsIt`.

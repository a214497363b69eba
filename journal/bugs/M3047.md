# M3047: A skipped file of an expired day is judged by the bounds of the file that it has replaced, so a job is not warned

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A day's file is loaded and expires. It is then corrected in the loader's folder, to hold k = 5000, and the next load skips it. `SELECT count(*) WHERE k > 1000` gives 0, with no warning.
If the correction lies beside the old file, the job is warned. It showed in every run. It is a narrow remainder of [M2500](M2500.md).

## The promise

Promise 17e, and docs/retention.md: only a filter on the date excludes skipped files, "unless they are just the files that have expired at that site".

## The cause

`checksum` (ledger/retention_counts.go) counts each day's files, and knows nothing of their sizes or versions.

## The fix

A load's record has, for each partition, the sum of its files' hashes. Expiry adds those up for each site and day, beside the counts, and so reads no list of files. A skipped day is known only if both its count and its sum agree.
A day with any file from disk format 11 or less still goes by the count alone. To take all those for unread would bring back the false warnings of [M3040](M3040.md) on every sound night.

## The test

`TestSkippedFilesHaveKnownBoundsOnlyIfTheyAreThoseThatExpired` in `internal/ledger`, and `check/bugs/M3047_*.py` on real processes.

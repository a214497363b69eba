# M3047: A skipped file of an expired day is judged by the bounds of the file that it has replaced, so a job is not warned

Kind: wrong answer
Status: open

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A day's file is loaded and expires. It is then corrected in the loader's folder, to hold k = 5000, and the next load skips it. `SELECT count(*) WHERE k > 1000` gives 0, with no warning.
If the correction lies beside the old file, the job is warned. It showed in every run. It is a narrow remainder of [M2500](M2500.md).

## The promise

Promise 17e, and docs/retention.md: only a filter on the date excludes skipped files, "unless they are just the files that have expired at that site".

## The cause

`checksum` (ledger/retention_counts.go) counts each day's files, and knows nothing of their sizes or versions.

## The proposed fix

Include the files' sizes or fingerprints. Fix it together with [M3040](M3040.md), which needs a record for each day.

## Why it is open

The fix of M3040 counts files by day. Their sizes are in a list outside the table's record, which expiry does not read.

No fix was built, since none is possible without a change to a stored record or a message. Expiry deletes a load with its list of files, and leaves only counts and merged bounds.
An offer has a file's hashes and size, but no bounds or rows. So the two have only the number of files in common, and that is the same for a corrected file.

- To take every skipped file for unread brings back the false warnings of M3040 on every sound night.
- A file's time cannot tell either, since an old day may be exported and loaded just before it expires.
- A sum of `Source.contentMark` for each site and day, beside `DayFiles`, would tell. It needs a new disk format, and expiry must read the lists of files first.

# D6: After a column was dropped, one query's filtered map is given to another query

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

journal/shared-work.md says that a map's recipe names all that decides it, and check/promises.md (5) that a job's answer holds "whatever other jobs have left at a site".
The terms that a split meets are kept by the split's hash. If the same split is in the table twice, from before and after a column was dropped, the older copy inherits the newer one's terms,
though it reads that column as NULL. Its empty map is remembered under a recipe without the filter. After `WHERE x >= 0`, the query `WHERE y >= 0` counted 1,000 rows, where alone it counts 2,000.
This is rare: it needs a dropped column, and then a file with the same rows, loaded with `--append` into the same partition.

Cause: lead/reuse.go:40 and 60. Fix: keep `Meets` in the batch, as the AND over its own splits, and not in a map by hash.

Evidence: 2 of 2 with D6_shared_map_ignores_dropped_column.py.

## The fix

A file that is in a share more than once meets only the terms that all its copies meet.

## What it cost

Nothing.

## The test

`TestAFileThatIsThereTwiceMeetsOnlyWhatBothCopiesDo` in `internal/decide/lead`, which failed without the fix.

## Attempts to break it

An independent reader went through the change and ran its test, and found no fault. Another loaded the same file four times into each of three tables, at two sites and once in two partitions, and dropped one of two columns between the loads.
After each step but the first, filters on every column (`>= 0`, IS NULL, IS NOT NULL and a conjunction) ran in a random order. All answers equalled DuckDB's.

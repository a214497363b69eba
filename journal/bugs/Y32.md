# Y32: A file without rows stands for its label

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4, 6a and 6d, and "Files without rows do not count as loading a date". Yesterday's export of `region=us` left only a header. A job on it gives 0 rows, with no warning; with no file at all, it waits.
A site that exports once a day at an hour of its own is likewise not awaited after such a file, though that job is warned.
Cause: `historyOf` in `internal/await/calendar.go` puts `Empty` partitions into `active`, by which `missingLabels`, `hasGoneOn` and `skipsHour` go.
Fix: let them count only for where a site's history begins.

## What has been done

No fix has been tried yet. `check/bugs/Y32_file_without_rows_stands_for_its_label.py` still shows it with DuckDB 2.0.1, and is expected to fail.

# Y32: A file without rows stands for its label

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4, 6a and 6d, and "Files without rows do not count as loading a date". Yesterday's export of `region=us` left only a header. A job on it gives 0 rows, with no warning; with no file at all, it waits.
A site that exports once a day at an hour of its own is likewise not awaited after such a file, though that job is warned.
Cause: `historyOf` in `internal/await/calendar.go` puts `Empty` partitions into `active`, by which `missingLabels`, `hasGoneOn` and `skipsHour` go.
Fix: let them count only for where a site's history begins.

## The fix

Partitions without rows show only where a site's history begins.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y32_file_without_rows_stands_for_its_label.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await`.

# M2711: No job waits for a late site if the partitions are times that end in `+00:00`, as Polars writes them

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

Two sites have folders such as `ts=2027-01-04 00:00:00+00:00`, which is how Python prints a time with a zone. Polars' `write_parquet(partition_by=...)` writes that offset too: `ts=2027-01-04%2000%3A00%3A00.000000+00%3A00`. Braid types the column as `TIMESTAMPTZ`. Site b lacks yesterday, and a job on yesterday finishes without it, with no warning.
It is the same with `+09:00`, `+0900` and ` UTC`. With `+00`, `+09` or `Z`, or with a `T` before the time, the job waits. This is no regression: 66e960da does the same.
It showed every time, with `check/bugs/M2711_time_with_a_full_offset_is_no_date.py`.

## The promise

Promise 6a. docs/waiting.md counts a timestamp as a date "under any column name", and docs/files.md types such a folder as a time.

## The cause

`spellings` in `internal/base/period/period.go` has `Z07:00` only after a `T`, and `Z07` only after a space. Package `partition` reads all of these forms, so the two parsers disagree.

## The fix, and what it leaves

Package `period` reads those offsets too.

## The test

The script, and its control.

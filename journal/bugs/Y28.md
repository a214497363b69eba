# Y28: A Parquet file without rows retypes the table, or is refused

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; "A file without rows is never refused". pandas types a frame of empty lists as doubles. Such a file turns the table's `BIGINT` into `DOUBLE`, with a notice, and so changes answers on old rows:
`HAM-123.0`. If it has a column that is text in the table, the load fails.
Cause: `inspect` in `internal/kernel/infer.go` takes a Parquet file's types whether or not it has rows.
Fix: give such a file's columns the open type, as those of a CSV file with only a header get.

## The fix

A Parquet or Avro file without rows gives its columns the open type, as a CSV header does. Its pages are checked, and it is then left out of the conversion, so its types need not be castable.

## What it cost

An empty file no longer declares a new table's types. `--type` does.

## The test

`TestOneLoadUnitesTypesWithoutChangingAValue` and the seeded `TestTheSameFilesGiveTheSameTableInOneLoadOrSeveral` in `internal/run/load`, and the script in `check/bugs`.

[M2743](M2743.md) narrowed this fix, so some files without rows give their types again.

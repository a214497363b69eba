# M2661: A filter loses rows of a Delta or Iceberg table whose files an old Spark or Hive wrote

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the connectors found it with [M2530](M2530.md), which has the cause. A table's files are always read in place, so that fix does not reach them.

## The fix

If a file has such bounds, `readingOf` in `kernel/table_file.go` passes its text, bytes and decimals through a lambda. DuckDB does not follow bounds through that, for a filter or for a join.

## What it cost

Each of a table's files needs one more query of its footer. In the old files, no row group is skipped by those columns. Neither cost was measured.

## The test

`check/bugs/M2661_old_parquet_bounds_hide_a_delta_tables_text.py`, which now also tries a join.

# M2661: A filter loses rows of a Delta or Iceberg table whose files an old Spark or Hive wrote

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the connectors found it with [M2530](M2530.md), which has the cause. A table's files are always read in place, so that fix does not reach them.

## What has been done

No fix has been tried yet. A job must keep filters from being pushed into such a file, or fail on it.

## The test

`check/bugs/M2661_old_parquet_bounds_hide_a_delta_tables_text.py` is expected to fail.

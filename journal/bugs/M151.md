# M151: A query on a named job's output ignores the collations of its columns

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [E5](E5.md). A job `people` selects `name COLLATE NOCASE AS name`. Then `SELECT count(DISTINCT name) FROM people` counted `Ann` and `ann` as two, where the same steps as views or tables in DuckDB count one.
Parquet has no collations.

## The fix

A named job's manifest notes each column's collation, and a query that may read such a column has it put back (`plan/collation.go`). One within a list, struct, map or union is not kept, so a query that may read that column is refused.
The job that makes it is not, since its output may only be downloaded.

## What it cost

A new field in the columns of a manifest; older outputs have no collations, as before. A query that reads a collated column goes through one reducer, as one that says COLLATE does. A table cannot be created of such a column.

## The test

The last part of `cmd/braid/testdata/define.txtar`, which failed without the fix.

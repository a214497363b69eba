# M151: A query on a named job's output ignores the collations of its columns

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [E5](E5.md). A job `people` selects `name COLLATE NOCASE AS name`. Then `SELECT count(DISTINCT name) FROM people` counted `Ann` and `ann` as two, where the same steps as views or tables in DuckDB count one.
Parquet has no collations.

## The fix

A job's manifest notes each column's collation, and a query that may read such a column has it put back (`plan/collation.go`). One within a list, struct, map or union is not kept, so a query that may read that column is refused.
The job that makes it is not, since its output may only be downloaded.

## What it cost

A new field in the columns of a manifest; older outputs have no collations, as before. A query that reads a collated column goes through one reducer, as one that says COLLATE does. A table cannot be created of such a column.

## The test

The last part of `cmd/braid/testdata/define.txtar`, which failed without the fix.

## Attempts to break it

One reader found [M250](M250.md) and [M251](M251.md). After those fixes another ran 54 queries on seven collated outputs at two sites: filters, joins, subqueries, groups, windows, sorts and set operations, also through views and further jobs.
All but one equalled DuckDB 2.0.1. That one, an ASOF join on a collated column, fails with an internal error, as it does in plain DuckDB 2.0.0.

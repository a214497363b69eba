# M2748: After a drop of a partition or a load, a column can lose its type, so that queries of the rows that stay fail.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

The first load has only NULLs in `refunded`, and the second makes it a DATE. `year(refunded)` works on the first load's partition until the other partition is dropped. It then fails with "Could not choose a best candidate function". The same happens after `drop --load` of the load that added the column. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

A drop of one partition leaves the answers about the others as they were. The column is said to stay, for the sake of the jobs that read it.

## The cause

`narrowed` in internal/ledger/narrow.go takes the column back to having no type, which DuckDB's overloaded functions cannot bind.

## The fix

A drop of a partition no longer takes a column back to having no type.

## What it cost, and what is left

After `drop --load` of the only load that gave a column its type, it still has none until the next load, so that a bad file's type does not stay. Until then a query such as `year(refunded)` is refused, and needs a cast.

## The test

`check/bugs/M2748_drop_leaves_a_column_that_queries_cannot_bind.py`.

# M2231: A dbt model that is partitioned by a new column keeps the rows that its post-hook rejected, and later runs fail

Kind: other promise
Status: fixed

## Who found it

The tester of the clients found it.

## How it showed

An incremental model gets a new column and is partitioned by it, with `--full-refresh` as docs/dbt.md says. Its post-hook rejects the new rows.
dbt logs that the model "could not be put back", so readers keep the rejected rows. The old rows are still in the backup.
Neither remedy in that message works. Its statement is the one that has just failed, and the next run fails with "the table cannot be partitioned by depot, which is not one of its columns", though the model is mended. It showed every time.

## The promise

docs/dbt.md says that a model that fails keeps its old rows, and that a table is "restored if a hook fails".

## The cause

`braid_put_back` restores the old rows with the model's new `partition_by`, and `braid_recover` repeats that before every later run.
By reading, a model that is materialized as a table is put back with no partitions at all.

## The proposed fix

Make the backup with the old table's partitions, and restore with those. At least leave out a partition column that the backup lacks.

## The fix

A backup that lacks a partition column is put back without partitions.

## What it cost

The model was then unpartitioned, which was [M2422](M2422.md). That fix has replaced this one.

## The test

`check/bugs/M2231_dbt_cannot_put_back_a_model_with_a_new_partition_column.py`, which shows the bug without the fix.

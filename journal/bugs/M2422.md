# M2422: A failed dbt run leaves its model with other partitions, so every later `insert_overwrite` fails

Kind: other promise
Status: fixed

## Who found it

The tester who tried to break the fixes of M2226 and M2231 found it.

## How it showed

An `insert_overwrite` model is partitioned by `day`. An edit changes `partition_by`, that run fails, and the edit is undone. The model has its old rows, but its next run is refused. All three forms showed it:

| The failed edit | The next run says |
|---|---|
| Partitions by an existing column, and a post-hook rejects the full refresh | "is partitioned only by depot; leave other columns out of PARTITION" |
| The same with a new column | "has no partitions; leave PARTITION out" |
| Renames the partition column under `sync_all_columns`, and its query fails | The same |

A full refresh ends that, but loses the nights that the source no longer has. Leaving out `partition_by`, as the error suggests, makes `insert_overwrite` replace the whole table (docs/dbt.md).

## The promise

A model that fails stays as it was (promise 75). M2231's entry says that the model is left unpartitioned, and not that it can no longer run.

## The cause

The backup has no partitions, and `braid_put_back` takes them from the failed run's configuration.

## The proposed fix

Show a table's partition columns in the catalog. Make the backup with those, and put it back with the backup's own.

## The fix

The catalog shows a table's partition columns in `reloptions`. A backup is made with those, and is put back with its own.

## What it cost

Nothing.

## The test

`check/bugs/M2422_failed_dbt_run_changes_a_models_partitions.py`, which shows the bug without the fix.

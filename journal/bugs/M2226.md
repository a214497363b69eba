# M2226: A dbt model that fails under `sync_all_columns` has already dropped and rounded its old values

Kind: lost data
Status: fixed

## Who found it

The tester of the clients found it, by reading the adapter and then running dbt on a cluster.

## How it showed

A bad edit of an incremental model misspells one column, makes another an integer, and has a cast that fails. dbt reports that the model has failed, so the user undoes the edit.
The old rows now have NULL for the misspelt column, and 3.00 for a price of 2.75. It showed every time. By reading, any failure of the main statement does the same, such as a late site or Ctrl-C.
Had the run succeeded, it would have made those changes rightly.

## The promise

docs/dbt.md says "A model that fails keeps its old rows". It also says that a change of columns is a separate statement, but its table of exceptions does not list this loss.

## The cause

The materialization calls `braid_apply_schema_changes` before its main statement, and nothing undoes that. On Postgres both are in one transaction.

## The proposed fix

Before the main statement only add columns, and drop them after it has succeeded. For a change of type, take the backup that `braid_way_back` makes, and put it back on failure.
Or make the backup for both, since a change of columns rewrites the whole table anyway.

## The fix

A change that drops a column or alters a type first takes the backup that post-hooks use. It is put back if the change or the main statement fails, or by the next run after a kill.

## What it cost

Such a run copies the table once more.

## The test

`check/bugs/M2226_failed_dbt_model_loses_a_column.py`, which shows the bug without the fix.

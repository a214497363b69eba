# M2421: A dbt model that fails under `sync_all_columns` erases what others wrote to its table meanwhile

Kind: lost data
Status: fixed

## Who found it

The tester who tried to break the fix of M2226 found it. That fix brought it in.

## How it showed

An incremental model with `on_schema_change='sync_all_columns'` has lost a column. Its main statement waits for a source's failed load, which can take hours.
Meanwhile someone inserts a row into the model's table. The insert is confirmed, and a query shows the row. The waiting job is then cancelled, and the row is gone, with no message about it.
It showed every time. By reading, any failure of the main statement does the same, and a `DELETE` or an `UPDATE` is undone too. Under `append_new_columns` the row stays.

## The promise

Confirmed data is not lost (the brief). docs/dbt.md forbids only running the same model twice at once.

## The cause

The undo is `CREATE OR REPLACE TABLE model AS FROM backup`, with no look at what has been written since the backup. Only `braid_recover` asks `braid_is_models_own`.
W3's entry admits the same gap while post-hooks fail. Here it lasts for the whole of the main statement, with its wait for input.

## The proposed fix

Make no change that loses values before the main statement has its rows. Write the new rows to a staging table first, and drop columns only after the main statement has succeeded.
Wherever an undo remains, hooks included, ask first whether anyone else has written since the backup. If so, keep both tables and say so.

## The fix

The catalog now shows how many statements have written to a table, in `reloptions`. Every undo, in a run or after one, begins with a statement that fails unless the model's own statements in the history account for all of them (`macros/backups.sql`).
So a gap in the history, or another name, can only stop an undo. Both tables then stay, and the model fails until someone drops the backup. A table that is older than its backup and has been written to, or that someone else made, is never undone by a later run.

A write can still be lost if it falls between the backup and the statement that replaces the table, or between that check and the undo. Each gap is the time between two statements. That was found by reading, and has no reproduction.

## What it cost

An undo reads the history of jobs. A failed run beside another writer needs a person.

## The test

`check/bugs/M2421_failed_dbt_run_erases_another_writers_row.py`, which shows the bug without the fix.

# M2440: A dbt model that fails erases a table that someone else has meanwhile replaced

Kind: lost data
Status: fixed

## Who found it

The tester of the fix for M2421 found it.

## How it showed

An incremental model under `sync_all_columns` has lost a column, and its main statement waits for a failed load. Meanwhile someone corrects the table with `CREATE OR REPLACE TABLE`, which is confirmed. The waiting job is cancelled, and dbt puts its backup over the corrected table. It showed in every run. A correction by `INSERT` is kept, which is the control. By reading, a failing post-hook does the same.

## The promise

docs/dbt.md says that if someone else has written to a table that is to be restored, both tables stay.

## The cause

`braid_refuse_others_writes`, in `macros/backups.sql`, counts only the writes since the table was created, and a table that was just replaced has none. Only `braid_may_be_put_back` asks who made the table, and the undo within a run does not call it.

## The proposed fix

Have `braid_refuse_others_writes` also fail if the job that made the table is later than the backup and lacks the signature of the model.

## The fix

The check before an undo also fails if the table is newer than its backup, and the model did not make it.

## What it cost

Nothing more.

## The test

`check/bugs/M2440_failed_dbt_run_erases_a_table_that_another_has_replaced.py`, which shows the bug without the fix.

# M152: A dbt model that is reported as failed has been replaced, if its post-hook failed

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [L3](L3.md). A post-hook that checks its model fails, and dbt reports an error. The rows that it rejected stayed under the model's name, and a model that kept its kind had lost its old ones.
A run that was stopped between the two renamings of a model that changes its kind left it missing until a later run succeeded.

## The fix

A hook must see the new rows under the model's name, and there are no transactions, so the adapter undoes the change. Before it replaces a model that has post-hooks, it copies the table to `NAME__dbt_backup`, or notes the view's query.
If a hook fails it connects again, puts the old model back, or drops a new one. A failed renaming is undone likewise. If even that fails, the error gives the statements to run. A run first puts back any backup that it finds.

While the hooks run, readers see the new rows, and a dbt that is killed then leaves them, beside the backup. Only transactions could avoid that. Such a model has not been reported as failed.

## What it cost

A table with post-hooks is copied once in every run, and again if a hook fails. Models without them cost nothing more.

## The test

The parts on hooks and renamings in `internal/serve/pgwire/testdata/definitions/dbt.txtar`, which failed without the fix.

## Attempts to break it

Independent readers ran dbt on what a run leaves if it is killed during its hooks, and with a hook that does what a second run would. Both broke the undoing: [M254](M254.md). With that fix, dbt was killed during a slow hook, once as a view became a table and once as a table stayed one.
The next run failed, and the model had its last checked rows.

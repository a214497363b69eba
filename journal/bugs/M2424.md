# M2424: A dbt model that fails has lost the rows that its pre-hook deleted

Kind: lost data
Status: fixed

## Who found it

The tester who tried to break the fix of M2226 found it, by looking for other changes that come before a model's main statement.

## How it showed

An incremental model has `pre_hook="delete from {{ this }} where ..."`, a common way to write some days again. Its query then fails on a bad value.
dbt reports the failure, but the deleted rows are gone, and there is no backup. It takes no fault, and showed every time. On Postgres the hook is in the model's transaction, and is rolled back.

## The promise

docs/dbt.md says that hooks work, and that "A model that fails keeps its old rows". Its table of exceptions names only post-hooks.

## The cause

Both materializations run the pre-hooks outside any `undo_on_failure`, and before any backup is taken. By reading, a table that is put back after a failed post-hook lacks those rows too.

## The proposed fix

Refuse a pre-hook that writes to its own model, unless it has `transaction: false`, and name `delete+insert` and `insert_overwrite` as the atomic ways.
Or take the backup before such a hook, and put it back on failure, with the care that M2421 asks for.

## The fix

A model is refused if the SQL of a pre-hook deletes, changes or overwrites its rows, unless the hook has `transaction: false`. A backup was rejected, since it would copy an incremental table whole in every run.

## What it cost

Such a project must use another strategy, or say that the hook is not to be undone. A macro that sends such SQL itself, by `run_query`, is not seen.

## The test

`check/bugs/M2424_failed_dbt_model_keeps_its_pre_hooks_delete.py`, which shows the bug without the fix.

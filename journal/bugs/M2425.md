# M2425: A stale dbt backup erases a correction that was made while the table had another name

Kind: lost data
Status: fixed

## Who found it

The tester who tried to break the fix of W3 found it.

## How it showed

A model with a post-hook fails in its own query, and leaves its backup. Someone renames the table to keep readers off it, inserts a row, and renames it back.
The next run puts the backup over the table and fails again, so the row is lost. Nothing is killed, and it showed every time.

## The promise

The next run restores the backup "unless someone else has changed the table since" (docs/dbt.md).

## The cause

`braid_is_models_own` looks in the history for writes by the table's present name. The insert is recorded under the other name.

## The proposed fix

Go by the table itself, and not by the history of its name: show in the catalog which statement last changed its rows, apart from compactions.
Also drop the backup when the main statement is known to have failed, since the table is then untouched. Only a kill would then leave one.

## The fix

It has the fix of [M2421](M2421.md).

## What it cost

See there.

## The test

`check/bugs/M2425_stale_dbt_backup_erases_a_correction_made_under_another_name.py`, which shows the bug without the fix.

# M7365: When a column widens, dbt takes a changed `partition_by` without a full refresh, and overwrites other partitions.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. Plain use, but rare. "A change of `partition_by` needs `--full-refresh`" (docs/dbt.md).

An `insert_overwrite` model has three days, and its `partition_by` is taken out or mistyped. The next run fails and keeps the rows, as it should. If a column widens in that run too, it succeeds, and only that night's day is left.
From `['day', 'site']` to `['day']`, it deletes the day's other sites likewise.

## The cause

`braid_widen` in `adapters/dbt-braid/dbt/include/braid/macros/types.sql` rewrites the table through `braid_create`, which takes the partitions from the model's present settings. The `INSERT OVERWRITE` then fits the table. By reading, the two macros of `columns.sql` that add and change columns do the same.

## The fix

Every rewrite of a model's columns keeps the table's own partitions (`braid_copy`), so the node refuses the overwrite as it does in any other run.

## What it cost

Nothing.

## The test

`check/bugs/M7365_dbt_widening_takes_a_new_partition_by_and_overwrites_other_rows.py`.

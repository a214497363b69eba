# M5308: With sync_all_columns, dbt rounds an incremental model's stored rows to the query's new types.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use. "If the query's types widen or its columns change, the whole table is rewritten first. A value that a cast would change fails the model" (docs/dbt.md).

Night 1 stores the id 9007199254740993. On night 2 the column widens to `DOUBLE`. The run succeeds, and the stored id is now 9007199254740992.
If night 2 gives an integer for a `DOUBLE` and a date for a `TIMESTAMP`, the stored 2.75 becomes 3, and 10:30 is cut off. The old values are gone. With `append_new_columns` the model keeps them, or fails. It repeated 3 times in 3.

## The cause

`braid__alter_column_type` in `macros/columns.sql` is a bare cast, and `braid_apply_schema_changes` calls `braid_widen` only for `ignore` and `append_new_columns`.

## The fix

Every cast of stored rows goes through one macro, `braid_cast_stored`, which fails if casting a value back does not give it again.

## What it cost

A model that narrows a column with loss now needs `--full-refresh`.

## The test

`check/bugs/M5308_dbt_sync_all_columns_rounds_the_stored_rows.py`.

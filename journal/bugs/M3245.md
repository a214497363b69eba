# M3245: A dbt model that fails has lost its old rows, if a pre-hook drops or replaces its table

Kind: lost data
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A model has `pre_hook="drop table if exists {{ this }}"`, and its query fails on a bad value. The table is then gone, with no backup.
After `create or replace table {{ this }} as ... where ...`, or a `delete from` with a comment before the name, it lacks some rows. `truncate {{ this }}` is refused, and keeps them.
It takes no fault, and showed in every run. On Postgres the hook is rolled back. It is a remainder of [M2424](M2424.md).

## The promise

docs/dbt.md: "A model that fails keeps its old rows", and a pre-hook that deletes or changes its own model's rows is refused.

## The cause

`takes_rows_from` (dbt/adapters/braid/adapter.py) knows `DELETE`, `UPDATE`, `MERGE`, `TRUNCATE` and `INSERT OVERWRITE`, but not `DROP`, `CREATE OR REPLACE` or `ALTER ... RENAME`.
It also reads comments as SQL, so the harmless hook `-- update NAME nightly` is refused.

## The fix

`takes_rows_from` leaves out comments, and also knows `DROP` and `CREATE OR REPLACE` of a table or a view. A hook that renames the table is still accepted, since the rows stay under the new name.

## What it cost

A model with such a hook is refused until the hook is removed or has `transaction: false`.

## The test

`check/bugs/M3245_failed_dbt_model_keeps_its_pre_hooks_drop.py` shows the bug without the fix.

# M5326: dbt reports success for a model that was never written, if a pre-hook sends BEGIN.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use. "Tables, views, incremental models, ... hooks ... work" (docs/dbt.md).

A table model has the pre-hooks `commit`, `select 1` and `begin`, as projects from Postgres have to step out of dbt's transaction. dbt reports success, and the table still has last night's rows. On a first run it does not exist at all.
A `sql_header` with `begin;` does the same. A hook with `transaction: false` that sends `begin; insert ...` loses its row. A post-hook's `begin` fails the model, which is right. It repeated 3 times in 3.

## The cause

The node now holds a transaction's statement until `COMMIT`. `commit` in `adapters/dbt-braid/dbt/adapters/braid/connections.py` does nothing, so the connection closes with it open.

## The fix

The adapter commits an open transaction after each list of hooks and after the model's statement. It never resends a statement of a transaction whose earlier ones went with the connection.

## What it cost

A model fails if its node dies inside a hook's transaction.

## The test

`check/bugs/M5326_dbt_reports_success_for_a_model_that_a_hooks_begin_discards.py`. Also `TestEveryWayToNameTheModel` in the adapter's `tests/test_staging.py` has a post-hook's transaction.

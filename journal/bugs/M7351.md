# M7351: A dbt snapshot that fails has lost the rows that its pre-hook deleted.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. One ordinary fault: the snapshot's query fails. "A model that fails keeps its old rows", and "A pre-hook that changes its own model's rows is refused, unless it has `transaction: false`" (docs/dbt.md).

A snapshot has the pre-hook `delete from {{ this }} where ...`, and its query fails on a bad value. dbt reports an error, and the deleted rows are gone. A snapshot's history cannot be built again.
An incremental model with the same hook is refused and keeps its rows. This is M2424 for snapshots.

## The cause

The `snapshot` materialization in `adapters/dbt-braid/dbt/include/braid/macros/snapshots.sql` calls dbt's default one, which runs the pre-hooks itself. So `braid_run_pre_hooks` never sees them. It stages a snapshot only for its post-hooks.

## The fix

The adapter runs a snapshot's hooks itself, as a model's, so the node refuses such a pre-hook ([M5328](M5328.md)).

## What it cost

Such a hook needs `transaction: false`.

## The test

`check/bugs/M7351_failed_dbt_snapshot_has_lost_what_its_pre_hook_deleted.py`.

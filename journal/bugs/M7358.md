# M7358: A dbt snapshot closes its current rows and opens none, once `updated_at` has widened from a date to a time.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Plain use. Snapshots work, and a model "widens with its query, or fails on a changed value" (docs/dbt.md; promise 90). A loaded table's `DATE` may widen to `TIMESTAMP` (docs/files.md).

A snapshot with the `timestamp` strategy begins while `updated_at` is a `DATE`. The column then widens, and a customer changes at 10:30. That run stores the bare date in `dbt_valid_from`.
The next run, with no change in the source, closes the customer's row. The customer has no current row from then on. Every run reports success, with no warning.

## The cause

`braid_widen_snapshot` in `adapters/dbt-braid/dbt/include/braid/macros/types.sql` neither widens nor checks the snapshot's own columns, so the `MERGE` cuts the time.
dbt then finds `updated_at` later than `dbt_valid_from`. The new version has the same `dbt_scd_id` as the stored one, so it closes that and is not inserted.

## The fix

A snapshot's own three times widen with its `updated_at` column.

## What it cost

The snapshot is rewritten once. An `updated_at` that is an expression is not followed.

## The test

`check/bugs/M7358_dbt_snapshot_closes_current_rows_once_updated_at_has_widened.py`.

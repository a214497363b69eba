# M2224: Outside UTC, a dbt snapshot closes a deleted row at the wrong time

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it, by reading the adapter and then running dbt on a cluster.

## How it showed

A snapshot has `hard_deletes` and an `updated_at` that is a `TIMESTAMPTZ`, and the profile has `time_zone: Asia/Tokyo`. A row leaves the source.
Its `dbt_valid_to` is nine hours before the run, and so came before its `dbt_valid_from`. It takes no fault, and showed every time.
dbt exits with 0. It does warn that the two types differ, but it gives that warning for any such snapshot, whatever the zone.

## The promise

Snapshots work, and a profile may set `time_zone` (docs/dbt.md and promise 39d).

## The cause

`braid__snapshot_get_time` gives the time in UTC as a plain `TIMESTAMP`. The staging query unites that with `updated_at`, so DuckDB reads it as a time in the session's zone.

## The proposed fix

Give `now()` itself where the snapshot's `dbt_valid_to` has a time zone. Keep UTC for plain timestamps, so that existing histories do not jump.

## The fix

`braid__snapshot_get_time` gives `now()` if the snapshot's `dbt_valid_to` has a time zone.

## What it cost

A few more queries of the catalog for each snapshot.

## The test

`check/bugs/M2224_dbt_snapshot_closes_a_row_at_the_wrong_time.py`, which shows the bug without the fix.

# M7350: `dbt retry` after a microbatch model's failed full refresh keeps only the retried day.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. One ordinary fault: a batch fails. docs/dbt.md says "Continue with `dbt retry`", and lists `microbatch` among the strategies that work.

`dbt run --full-refresh` builds four days, and the third fails on a bad value. The model has the days 1, 2 and 4. The value is corrected, and `dbt retry` reports success. The model then has only day 3.
Without `--full-refresh` it has all four. The failed refresh has also taken the old day 3, though "a model that fails keeps its old rows".

## The cause

dbt-core 1.11 repeats `--full-refresh` in a retry, and passes it on to the first of the failed batches (`_is_incremental` in its `task/run.py`). So the fault begins in dbt, and by reading other adapters share it.
The `incremental` materialization in `adapters/dbt-braid/dbt/include/braid/macros/incremental.sql` then calls `braid_replace`, which replaces the table with that batch.

## The fix

A batch of a retry never replaces the table if earlier batches have succeeded. dbt takes that mark out of `model`, so it is read from `config.model`.

## What it cost

Nothing. A full refresh still publishes each batch by itself, as dbt does everywhere, so a failed day is missing until the retry.

## The test

`check/bugs/M7350_dbt_retry_of_a_microbatch_refresh_keeps_only_the_retried_day.py`.

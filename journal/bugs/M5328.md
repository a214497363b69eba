# M5328: A failed dbt model keeps the rows that its pre-hook inserted.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: the model's query fails. "A model that fails keeps its old rows", and "A pre-hook that changes its own model's rows is refused, unless it has `transaction: false`" (docs/dbt.md).

An incremental model has the pre-hook `insert into {{ this }} values (2, 0)`, and its query fails. The table has that row all the same. An `UPDATE` there is refused. This is M2424 in another form. It repeated 3 times in 3.

## The cause

`takes_rows_from` in `adapters/dbt-braid/dbt/adapters/braid/adapter.py` has no pattern for `INSERT INTO`.

## The fix

Pre-hooks run with the model `frozen`, and the node refuses any statement that would write to it, drop it, rename it or replace it. The adapter's patterns are gone. [The journal](../published-last.md) has the options.

## What it cost

Nothing.

## The test

`check/bugs/M5328_failed_dbt_model_keeps_its_pre_hooks_insert.py`. Also `TestPreHooks` in the adapter's `tests/test_staging.py`.

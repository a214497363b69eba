# M5327: dbt publishes rows that break a model's contract.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A contract enforces names, types, `not_null` and `check`" (docs/dbt.md).

Three models have `gross` as `not_null` and the check `net <= gross`, and each succeeds. With `merge_update_columns=['net']`, the table has net 7 and gross 5. After `append_new_columns` adds `gross`, its old row has NULL.
A post-hook sets `gross` to NULL, and that is published. A column that a new contract calls `integer` also stayed a `DOUBLE`. It repeated 3 times in 3.

## The cause

`braid_under_contract` in `macros/contracts.sql` checks only the rows of the model's query.

## The fix

A staged model's rows and types are all checked before its rename. An incremental model is staged if its stored rows or types break the contract, or if a merge of some columns could break a check. A stored type becomes the contract's if no value changes.

## What it cost

Each run of an incremental model with constraints reads their columns. One that merges some columns under a check is copied in each run.

## The test

`check/bugs/M5327_dbt_publishes_rows_that_break_a_contract.py`.

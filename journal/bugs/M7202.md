# M7202: A dbt post-hook that reads its model through a view, a macro or the search path checks the old rows.

Kind: wrong answer
Status: fixed

## Who found it

The author of [M2361](M2361.md), who left it as a cost.

## How it showed

A hook that should reject or delete new rows did not see them.

## The cause

The adapter replaced the model's name by patterns in the hook's text.

## The fix

The binder resolves the name ([M5306](M5306.md)). A microbatch model's hooks still hold back only its last batch, since dbt commits each batch by itself on every database.

## What it cost

A hook can no longer read the old rows through a view, which it cannot in Postgres either.

## The test

`TestEveryWayToNameTheModel` in the adapter's `tests/test_staging.py`.

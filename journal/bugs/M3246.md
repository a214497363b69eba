# M3246: dbt's `is_number()` is now false for a sum of integers, so a macro leaves such columns out

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A model adds up those columns of another for which `column.is_number()` holds. With 571efa79 and its adapter the total is 111. Now it is 1, with no error.
`is_number()` has become false for `HUGEINT`, which every sum of integers has, for `TINYINT`, and for the unsigned types. So has `is_integer()` for the smaller of these. It showed in every run.
For `numeric(10,2)` it is false in both releases, though by reading it is true in dbt-postgres.

## The promise

dbt's models and macros work (docs/dbt.md). CHANGELOG.md asks to check macros that compare the names of types, but such a macro names no type: it uses dbt's own portable tests.

## The cause

`braid__get_columns_in_relation` (macros/catalog.sql) now gives DuckDB's names, and the adapter uses dbt's base `Column`, which knows only Postgres's.

## The fix

The adapter has its own `Column`. `is_integer` holds for DuckDB's small and unsigned integers, and `is_numeric` for those that no `bigint` holds and for a `numeric` with a precision. The names of the types are unchanged.

## What it cost

A macro that picks columns by `is_number()` now also gets those of `numeric(10,2)`, as with dbt-postgres.

## The test

`check/bugs/M3246_dbt_takes_a_sum_of_integers_for_no_number.py` shows the bug without the fix.

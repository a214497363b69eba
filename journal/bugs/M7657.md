# M7657: An incremental dbt model that began with a bare NULL in a column fails once that has a value.

Kind: other promise
Status: open

## Who found it

The tester of the clients, after the fixes of M5308 and M5309.

## How it showed

The model fails, and no row is lost. a97ca6ca has it too. Plain use. Promise 90: a model "widens with its query".

A model has `null as v` as a placeholder, and later `5 as v`. The run fails with `Unimplemented type for cast (INTEGER -> "NUL...`, which names neither the column nor a remedy. A text does the same.

## The cause

Not traced. The error shows that the stored column has the type `"NULL"`, whereas a comment in the adapter's `text_keeps_its_value` takes such a column for an integer.

## The fix

None yet. Have `braid_widen` give such a column the query's type.

## The test

`check/bugs/M7657_dbt_model_that_began_with_a_null_column_takes_no_value.py`.

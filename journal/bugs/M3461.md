# M3461: A dbt model is still cast to its old types if its source widens while it runs

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The fix of [M3457](M3457.md) looks at the query's types before the statement. But the statement's own job may list attached files, or wait for a late load, and so widen the source afterwards. 0.4 was then stored as 0, as before.
Its author found it by reading the fix again.

## The fix

The adapter sends the statement under `braid.fixed_types`, so the job fails before its pin if a column has changed since its submission, as in [M2860](M2860.md). The adapter then widens the model, and sends it again.
A load that widens the source in the moment between the adapter's look and the submission is still missed. To close that, each statement could check its own values, but a call of `error` in every model would change its plan.

## The test

`check/bugs/M3461_dbt_model_is_cast_to_types_that_widen_while_it_runs.py`.

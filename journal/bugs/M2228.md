# M2228: A dbt seed fails if it has a whole number beyond 32 bits

Kind: other promise
Status: fixed

## Who found it

An earlier tester left it as a lead, and the tester of the clients reproduced it.

## How it showed

A seed has the barcode 4006381333931, and no `column_types`. It fails with "Could not convert string '4006381333931' to INT32 when casting from source column col0", which names neither the column nor a remedy.
The old rows stay. It showed every time. It is a clear failure, and comes from dbt's default for SQL adapters.

## The promise

Seeds work (docs/dbt.md and promise 39d).

## The cause

The adapter's `convert_integer_type` gives `bigint`, but a seed's numbers go through dbt's `convert_number_type`, which gives `integer`.

## The proposed fix

Override `convert_number_type`, and give `bigint` or `hugeint` where the values need it.

## The fix

`convert_number_type` gives the narrowest of `integer`, `bigint`, `hugeint` and `bignum` that holds the values, so a seed that loaded before keeps its type.

## What it cost

Nothing.

## The test

`check/bugs/M2228_seed_with_a_long_whole_number_fails.py`, which shows the bug without the fix.

# M2362: A dbt seed rounds large whole numbers in a column of no stated type that also has a fraction

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L21.
Beside 0.5, the value 9007199254740993 becomes 9007199254740992, and dbt reports success. The adapter makes such a column a `DOUBLE`. [M361](M361.md) mended only stated types.

## The fix

An untyped column becomes a `numeric`, which keeps every digit, if a double would change one of its values that has over twelve whole digits. If no decimal holds them all, the seed fails. A small value with many places stays a double, as dbt means it to.

## What it cost

Such a column changes its type.

## The test

`check/bugs/M2362_seed_with_a_fraction_rounds_large_integers.py`, which shows the bug without the fix.

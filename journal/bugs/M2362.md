# M2362: A dbt seed rounds large whole numbers in a column of no stated type that also has a fraction

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L21.
Beside 0.5, the value 9007199254740993 becomes 9007199254740992, and dbt reports success. The adapter makes such a column a `DOUBLE`. [M361](M361.md) mended only stated types.

## What has been done

No fix has been tried yet. The adapter could choose a decimal that holds every value, or fail the seed.

## The test

`check/bugs/M2362_seed_with_a_fraction_rounds_large_integers.py` is expected to fail.

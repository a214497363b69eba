# M2590: A reverted load's type stays if a later load was converted to it

Kind: wrong answer
Status: open

## How it showed, and its cause

The developer who fixed [Y29](Y29.md) found it by reading. A bad correction makes a column of integers a `DOUBLE`. Another day is then loaded, and its integers are stored as doubles.
After the correction is reverted, the column stays a `DOUBLE`, so `'S' || id` gives `S1.0`.

## What has been done

The later load's splits hold doubles, and nothing records whether its files had fractions. To narrow the column could round them, so it stays wide.
Dropping the later loads too takes the type back, and their files can then be loaded again.

A fix would have each load record the types that its files alone need, and have jobs read wider splits as the narrower type. That has not been built.

## The test

`check/bugs/M2590_later_load_keeps_a_reverted_type.py` is expected to fail.

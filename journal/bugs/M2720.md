# M2720: through a Postgres client, `a * b::numeric / c` multiplies in doubles, so floors and comparisons are wrong

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

With the DECIMAL `share` 0.29 and the integers `qty` 100 and `per_box` 29, `floor(share * qty::numeric / per_box)` gives 0 instead of 1, and a filter on `>= 1` loses the row. `id % 10::numeric / 1` gives 2 for the id 9007199254740993.
It showed in every run. This is a regression from 4191c263: 66e960da gives the right values.

## The promise

Each value equals that of a single-site run. DuckDB multiplies these decimals exactly, and so does Postgres.

## The cause

`useOfCast` (pgwire/numeric_use.go) takes any cast that is followed by `/` for the dividend, and makes it a `DOUBLE`. But `*` and `%` bind as tightly as `/`, and from the left, so the cast is an operand of those.

## The proposed fix

A cast is a dividend only if the word before its operand, and before any sign, is none of `*`, `%` and `//`. In those cases keep a decimal.

## The fix

A cast is a dividend only if no `*`, `/` or `%` stands before it.

## What it cost

Nothing.

## The test

`check/bugs/M2720_cast_before_a_division_makes_a_product_inexact.py`, which shows the bug without the fix.

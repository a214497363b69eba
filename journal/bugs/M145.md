# M145: A download as JSON lines rounds the decimals in a VARIANT

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An attempt on [F19](F19.md) found it: 12345678901234567.89 came as 12345678901234568.0. DuckDB's writer of JSON takes such a decimal for a double.

## The fix

A `VARIANT` is cast to `JSON`, which keeps its digits, and then goes the way of any such column. Twenty kinds of value were compared, and no other is written differently.

## What it cost

A decimal in a `VARIANT` keeps its trailing zeros.

## The test

`TestJSONValuesAreExportedWithAllTheirDigits` in `kernel`, whose new cases failed without the fix.

## Attempts to break it

On real nodes, an independent reader downloaded decimals of up to 38 places, infinities, NaN, NULL and text with line breaks in a `VARIANT`, and decimals in lists, structs, maps and unions. Each came as valid JSON with all its digits.
A `VARIANT` within another type is refused, and a `HUGEINT` in one that exceeds 64 bits gives an error.

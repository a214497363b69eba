# M353: A --param such as 5e-05 or .5 is rounded to the column's type

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. `fee >= $x` with `--param x=5e-05`, which is how Python prints 0.00005, counted a fee of 0.00, and `kg > $x` with `.5` missed a kg of 1.
`sqltext.Guess` knew only plain decimals. The rest became strings, which DuckDB rounds to the other side's type. It is [G21](G21.md) on the command line.

## The fix

No value that DuckDB could round becomes text unless it is in quotes. One with a point or a signed exponent is a number. One that also has leading zeros, spaces or underscores may as well be a code, and is refused.
`007`, `+49` and `1e3` stay text, since they are often codes and have no fraction to lose.

## What it cost

A code such as `01.10` or `5e-1` must now be passed in single quotes.

## The test

`TestAValueWithAFractionIsANumberOrIsRefused` in `internal/base/sqltext`, seen to fail without the fix.

## Attempts to break it

An independent tester passed 25 values with signs, points, exponents, spaces and underscores to a real node. Single values were compared as numbers or refused, though one with a signed exponent is a double, so `1e+16` also matched 10000000000000001. A list such as `[0.5,2.5]` in `list_contains($x, kg)` is still text, and is rounded (reported with M522).

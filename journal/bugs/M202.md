# M202: A Postgres query with a very long number takes the node's own CPU time

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An attempt on [G18](G18.md) found it. `SELECT 1 = '1.38…'`, with 990,000 random digits, took 15 s of the node's CPU time under a `statement_timeout` of 2 s.
The checks that a string is not rounded ([G21](G21.md), [M4](M4.md)) made an exact fraction of it, in the node's own process, and that takes time as the square of its digits.

## The fix

They count the number's places from its digits (`leastPlaces` in pgwire/value/literal.go). The same query takes 1 s.

## What it cost

Nothing.

## The test

`TestALongNumberIsJudgedWithoutArithmetic` in `pgwire/value`, which failed without the fix. `TestANumbersPlacesAreCountedExactly` holds the count to exact arithmetic.

## Attempts to break it

An independent reader sent a real node three other strings of 900,000 digits, as a literal and as a parameter, and two with huge exponents. None took over 1.3 s. Five short ones with exponents or trailing zeros gave the exact count or an error.

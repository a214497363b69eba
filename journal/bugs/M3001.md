# M3001: Through asyncpg, a whole parameter beside a `UHUGEINT` turns the arithmetic into doubles

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

Of 100 `UHUGEINT` ids above 2^53, `id % $1 = 1` with the value 2 counts none. With 2 in the SQL it counts 50. `id = $1` matches all of five neighbouring ids near 2^100, and `md5_number(s) % $1` gives other buckets. `id + $1` comes back as a float, and with a fraction it always fails with "cached statement plan is invalid". It showed in every run. This is a regression, and a81cffc7 is right.

## The promise

A finished job gives DuckDB's answer (docs/guarantees.md), for the values that the client sent.

## The cause

`Kind.For` (pgwire/value/literal.go), from the fix of [M2821](M2821.md), writes the value as a `HUGEINT` for every needed type that ends in `HUGEINT`. DuckDB's common type of `UHUGEINT` and `HUGEINT` is `DOUBLE`.

## The fix

Beside a `UHUGEINT`, a whole value that is not negative is written in that type.

## What it cost

Nothing.

## The test

`check/bugs/M3001_whole_parameter_beside_a_uhugeint_makes_it_a_double.py` plays it on real processes.

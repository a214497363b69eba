# M603: A large --param with an exponent overflows

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M522](M522.md) found it. With `--param x=1e+16`, `k * $x` failed with an integer overflow, and with `x=1e+37` a comparison with a decimal failed. Both work with the same number in the SQL. That fix wrote such a value out as an integer.

## The fix

That part of the fix is undone. A parameter that is written as a number means what the same number means in the SQL.

## What it cost

`1e+16` is a double again, so it equals 10000000000000001 too, just as it does in DuckDB's SQL. To compare a large id exactly, pass all its digits.

## The test

The two tests in `internal/base/sqltext/params_test.go`, both seen to fail without the fix. One case [was restored](../changed-tests/third-fout2.md).

## Attempts to break it

An independent tester ran two queries with each of eight values on a real node, among them `1e+16`, `-1e+16`, `1e+37` and `1e+400`. Seven of the values gave just what they give in the SQL.
The other, `1E16`, has no sign in its exponent, so it is text, as docs/analysts.md says.

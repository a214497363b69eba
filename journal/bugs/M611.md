# M611: A field of a constant struct is rounded by a cast to numeric

Kind: wrong answer
Status: open

## How it showed, and its cause

An independent tester who attacked the fix of [M602](M602.md) found it on a real node. Over the Postgres protocol, `({'a': 0.2514}).a::numeric` and `{'a': 0.2514}['a']::numeric` give 0.251, while `[0.2514][1]::numeric` is right.
By the code, `operand` in `pgwire/numeric.go` does not go back past the name of a field, or from a subscript to a closing brace, so it never sees the fraction.

## What was tried

No fix has been tried, since it was found too late.

## The test

`check/bugs/M611_field_of_a_constant_struct_is_rounded.py`, which is expected to fail.

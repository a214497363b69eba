# M602: More constants that are cast to numeric are rounded

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M522](M522.md) found it. With rows of 0.2514 and 0.2510, these found the wrong one: `(2514 / power(10, 4))::numeric`, `(2514 * 10 ** -4)::numeric`, `ARRAY[0.2514][1]::numeric`, `('{"a":0.2514}'::json ->> 'a')::numeric` and `{'a': 0.2514}::STRUCT(a numeric)`.
The code that reads a cast's operand took `power` for a column, did not know `**`, stopped at a subscript, missed a number after a key, and found no operand for a type inside another.

## The fix

It now reads each of these, so the cast is widened or refused. The fields of a nested type share the operand of the whole type. The result of any other function of whole numbers has three places, as docs/analysts.md says.

## What it cost

A cast of constants with `**`, or with `power` and a division, must state a width. So must a `numeric` field of a nested type, if a struct or map with a fraction is written out and cast to it.

## The test

`TestPowersSubscriptsAndJSONAreNotRoundedByACastToNumeric` and `TestANumericInsideANestedTypeRoundsNoConstant` in `internal/serve/pgwire`, both seen to fail without the fix.

## Attempts to break it

An independent tester ran casts of powers, subscripts, JSON with white space, and nested types through psycopg on a real node. Most were exact or refused, and `(2514 * power(10, -4))::numeric` had the three places of a function's result.
A field that is taken out of a constant struct was rounded ([M611](M611.md), open).

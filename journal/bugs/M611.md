# M611: A field of a constant struct is rounded by a cast to numeric

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester who attacked the fix of [M602](M602.md) found it on a real node. Over the Postgres protocol, `({'a': 0.2514}).a::numeric` and `{'a': 0.2514}['a']::numeric` give 0.251, while `[0.2514][1]::numeric` is right.
By the code, `operand` in `pgwire/numeric.go` does not go back past the name of a field, or from a subscript to a closing brace, so it never sees the fraction.

## The fix

The default is turned round. `operand` went back only over forms that it knew; it now goes back until it meets an operator, a comma, a bracket or a keyword that is known to be outside. Too long an operand is at worst refused.
That also mends `sum(k * 0.2514) OVER ()::numeric` and the same with `FILTER`, which were rounded too. A field's name or a keyword no longer makes a division of constants pass for one of a column, and `power` of constants counts as `**` does.

## What it cost

Those casts must state a width. So must a fraction that follows a word which is not known to end an expression, as in `DISTINCT ON (a) 0.25::numeric`.

## The test

`TestACastToNumericSeesAllOfItsOperand` in `internal/serve/pgwire`, seen to fail without the fix. The tester's `check/bugs/M611_field_of_a_constant_struct_is_rounded.py` now passes.

## Attempts to break it

An independent tester ran the same 48 queries as for [M610](M610.md). Besides the cost above, `bytes / power(1024, 2)::numeric` is now refused, though that power is whole.

# M601: The cast of a count to numeric is refused if its condition has a fraction

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M522](M522.md) found it. `count(*) FILTER (WHERE rate > 0.25)::numeric / count(*)`, the usual way to write a share in Postgres, was refused with "a cast to numeric would round a computed fraction". It had been right before that fix, which counted every fraction among the operand's words, even one that cannot reach the value.

## The fix

The numbers in conditions no longer count. A condition is what follows `WHERE`, `WHEN`, `HAVING`, `QUALIFY` or `BY`, and any argument or bracketed expression that is a comparison, as in `count_if(rate > 0.25)`.

## What it cost

Nothing.

## The test

`TestAFractionInAConditionLeavesACastToNumericAlone` in `internal/pgwire`, seen to fail without the fix. `TestAFractionBesideAConditionIsNotRoundedByACastToNumeric` guards the other side, and passed before as well.

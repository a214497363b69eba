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

`TestAFractionInAConditionLeavesACastToNumericAlone` in `internal/serve/pgwire`, seen to fail without the fix. `TestAFractionBesideAConditionIsNotRoundedByACastToNumeric` guards the other side, and passed before as well.

## Attempts to break it

An independent tester ran 47 casts to numeric through psycopg on a real node, for this fix and for [M602](M602.md). Counts with a fraction in their condition were answered, and most casts with a fraction beside a condition were refused or exact.
A fraction in `WITHIN GROUP (ORDER BY ...)` was rounded ([M610](M610.md), open).

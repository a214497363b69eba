# M610: A fraction in WITHIN GROUP is rounded by a cast to numeric

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester who attacked the fix of [M601](M601.md) found it on a real node. Over the Postgres protocol, `percentile_cont(0.5) WITHIN GROUP (ORDER BY k * 0.2514)::numeric` gives 0.251 for 0.2514, and so does `mode()`. The same with `median(k * 0.2514)` is refused, as docs/analysts.md promises.
`conditions` in `pgwire/numeric.go` takes whatever follows `BY` for something that only orders rows, but after `WITHIN GROUP` it is the value. By the code, that fix brought this in, at least where the whole call is in brackets; the older build was not run.
`(k IS NOT NULL::int * 0.2514)::numeric` is likewise taken for a condition, and rounded.

## The fix

What follows `BY` now counts as a value. A fraction is let off only where it is known to choose rows: in a condition, in the brackets of `OVER` or `FILTER`, or as the rank before `WITHIN GROUP`.
A comparison that may itself be cast, as after `IS` or `IN`, is no condition, and neither an alias nor a field is taken for a keyword.

## What it cost

A cast must state a width if a fraction stands in any `ORDER BY` or `GROUP BY` of its operand, other than a window's. `CAST(percentile_disc(0.5) WITHIN GROUP (ORDER BY kg) AS numeric)`, which was refused, now runs.

## The test

`TestWhatOnlyLooksLikeAConditionIsNotRoundedByACastToNumeric` in `internal/serve/pgwire`, seen to fail without the fix. `TestTheCastsToNumericThatReportsCommonlyHaveAreLeftAlone` guards the other side. The tester's `check/bugs/M610_fraction_within_group_is_rounded.py` now passes.

## Attempts to break it

An independent tester ran 48 queries with such casts on a real node, before and after the fix. None that ran both times changed its answer. Three with a fraction in an `ORDER BY` are now refused, which is the cost above.

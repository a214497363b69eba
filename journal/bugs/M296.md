# M296: An EXCEPT with a collation is refused if its ORDER BY repeats an expression of a limited operand

Kind: broken promise
Status: fixed

## How it showed, and its cause

Caused by the fix of [M250](M250.md), which put an operand that has a LIMIT into a subquery. That hid its select list from the set operation's ORDER BY, so
`(SELECT s.name || '' FROM s LIMIT 9) EXCEPT SELECT name COLLATE NOCASE FROM p ORDER BY s.name || ''` was refused, where DuckDB answers.

## The fix

The OFFSET goes on a UNION ALL of the operand and a copy of it with `LIMIT 0`, through which ORDER BY still sees (`plan/collation.go`). Adding `OFFSET 0` to the operand's own LIMIT was tried first, and brought M250 back.

## What it cost

Such an operand is planned twice, and so the time doubles with each level at which they are nested. Five levels took 0.4 s and ten took 14 s, against under 0.2 s before.

## The test

`TestExceptAndIntersectCompareByTheCollationOfEitherSide` in `internal/plan` has that query, which failed without the fix.

## Attempts to break it

The 39 queries of M250's third reader all equalled DuckDB 2.0.1 with this fix. An independent reader ran 18 more at two sites, whose limited operand had an untyped NULL, text or list, DISTINCT ON, its own WITH, an aggregate in its ORDER BY,
QUALIFY, VALUES or a repeated name. All had the number of rows that was worked out by hand. Nested operands were right too, but slow, as said above. With the fix undone, its test failed.

## Since then

Braid moved to DuckDB 2.0.1, and the `OFFSET 0` was deleted. The test is unchanged, and passes without it.

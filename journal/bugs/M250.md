# M250: EXCEPT and INTERSECT ignore a collation on their right

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by an attempt to break [M151](M151.md). `FROM s EXCEPT SELECT name COLLATE NOCASE FROM p` kept `ANN` though `p` has `Ann`. The DuckDB within braid, 2.0.0, has this fault, and 2.0.1 does not.

## The fix

Where a collation may be at work, each operand of an EXCEPT or INTERSECT gets `OFFSET 0`, with which 2.0.0 answers rightly (`plan/collation.go`).

## What it cost

DuckDB does not move filters into such an operand.

## The test

`TestExceptAndIntersectCompareByTheCollationOfEitherSide` in `internal/plan`, five of whose six queries were wrong without the fix.

## Attempts to break it

A second reader ran twelve set operations on collated outputs at two sites, among them nested, correlated, sorted, limited and recursive operands, and VALUES. All equalled DuckDB 2.0.1.

A third reader ran 39 queries with collations at two sites, most of them set operations with a limited operand: by a percentage, a subquery or 0, nested, correlated and recursive. None gave a wrong answer.
One was refused because of this fix, which is [M296](M296.md).

## Since then

Braid moved to DuckDB 2.0.1, and the `OFFSET 0` was deleted. The test is unchanged, and passes without it.

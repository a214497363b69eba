# M257: An EXISTS with an OFFSET does not end a recursive WITH

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Left over from [M3](M3.md). `EXISTS (FROM n OFFSET 9)` over a recursion without an end ran until it was stopped, where DuckDB answers. Only a query without an OFFSET was given `LIMIT 1`.

## The fix

The limit is added to the OFFSET (`plan/bind/endless.go`).

## What it cost

Nothing.

## The test

`TestAnExistsOrALimitAboveAJoinEndsARecursion` in `internal/plan` has that query, which ran out of time without the fix.

## Attempts to break it

An independent reader ran nine queries whose EXISTS has an OFFSET at the last row or just past it, with ORDER BY, DISTINCT, DISTINCT ON, UNION, `LIMIT ALL`, a percentage or a correlation. These recursions were finite, so that a lost or
added row would show. All equalled DuckDB 2.0.1.

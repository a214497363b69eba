# M3: An EXISTS, or a LIMIT above a join, does not end a recursive WITH

Kind: crash or hang
Status: fixed

## How it showed, and its cause

These two forms are left over from [E11](E11.md): a recursion with no end of its own under an EXISTS, and one on the right of a join below a LIMIT. DuckDB answers both at once.
Braid stores the recursion whole in a stage of its own, so the job runs until one of its limits ends it. No answer is wrong.

## The fix

The query of an EXISTS that does not read the outer row is given `LIMIT 1`, and so goes to DuckDB in one piece with its recursion, as in E11 (`plan/bind/endless.go`).
Where the recursion is on the right of a join, the task's DuckDB may turn the join round, as DuckDB alone does. That goes by its estimates: beside a table of 100,000 rows DuckDB does not answer either, and
nor does it under IN or a correlated EXISTS. Such a job runs until its limit.

## What it cost

A recursion under an EXISTS is computed again if it is also read elsewhere, and the tables that the same subquery reads go to one reducer.

## The test

`TestAnExistsOrALimitAboveAJoinEndsARecursion` in `internal/plan`, which ran out of time without the fix, and M3_exists_over_recursion_hangs.py.

## Attempts to break it

An independent reader ran 62 queries, with OFFSET, DISTINCT, set operations, outer rows and each kind of join, over recursions with and without an end. DuckDB answered 48. One ran on in braid ([M257](M257.md)), and the rest were equal.

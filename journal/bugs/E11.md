# E11: A LIMIT does not end a recursive WITH

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that a recursive WITH gives "the right answer" through one reducer. `WITH RECURSIVE numbers(n) AS (SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM numbers) SELECT * FROM numbers LIMIT 3` answers at once in DuckDB. In braid it holds a slot until a limit ends it, which for time is six hours.
This is a known way to write a counter or a calendar, but `range` is more usual.

Cause: internal/plan/bind/with.go:44-45 and 62-71 make every recursive entry a shared tree, which is numbered and stored whole by a stage of its own before the LIMIT is applied. Fix: leave a query that has a LIMIT above a recursive entry to DuckDB whole, with the entry inside it, and check that the task's stream stops early.

Evidence: reproduced 3 of 3 times with E11_limit_over_recursion_hangs.py.

## The fix

A query with a LIMIT and no ORDER BY or GROUP BY, whose rows come from a recursive entry, goes to DuckDB in one piece with the entries between the two (`bind/endless.go`). Its other
entries, and the query around it, are split as before. That holds in subqueries too, and past a join or a UNION ALL if the recursion has no WHERE or join of its own to end it.

Two more forms, with an EXISTS and on the right of a join, were fixed as [M3](M3.md).

## What it cost

What is joined to such a recursion below the LIMIT goes to one reducer. An entry that is also read elsewhere is computed twice.

## The test

`TestALimitEndsARecursion` in `internal/plan`, which ran out of time without the fix.

## Attempts to break it

An independent reader ran eight other forms on two sites: with an OFFSET, with a WHERE, through a second entry inside an IN, with a subquery as the limit, with FETCH FIRST and `unnest`, starting from a table's
aggregate, a finite recursion under an aggregate, and one entry under two limits. Seven gave DuckDB's answer. DuckDB did not answer the last in 6 s, and braid's count was right.

# Q10: Grouping sets lose a key that is spelled in two ways

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q10_grouping_sets_lose_a_key_spelled_two_ways.py`.

`GROUPING SETS ((t.depot, lane), (depot))` shows NULL for the depot in every row of the first set. So does an expression in one set with its alias in another. Every run.

**Cause.** `bind/group.go` `groupingSets` sees the repeated key and leaves the step to DuckDB, which takes it for two (upstream b6cc6f52d6b). **2.0.1 lacks the fix.** **Fix.** Merge the keys there, or refuse.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. Two keys that look alike are merged, if DuckDB's bound plan then has fewer repeated keys. So DuckDB itself says whether `a.id` and `id` are one column.
That also mends `SELECT a % 2 AS x, x + 100 ... GROUP BY 1, x`, which gave 142.

## What it cost

One more question to DuckDB while such a query is planned.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `repeated-group-key`. `check/bugs/Q10_grouping_sets_lose_a_key_spelled_two_ways.py` shows the bug on real processes without the fix.

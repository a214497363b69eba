# Q11: DISTINCT over an unnested struct drops rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q11_distinct_over_an_unnested_struct_drops_rows.py`.

`SELECT DISTINCT unnest(place)` gives 2 rows for 10. Every run.

**Cause.** The step is not split, and DuckDB compares only the first field (upstream 1806fd54440). **2.0.1 lacks the fix.** **Fix.** Write `SELECT DISTINCT * FROM (SELECT unnest(...))`, which is right, or refuse.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. `DISTINCT` becomes `DISTINCT ON (1, 2, ...)` over all columns. A query around it, as was proposed, would hide the names that `ORDER BY` may use.

## What it cost

One more question to DuckDB while such a query is planned.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `distinct-unnested-struct`. `check/bugs/Q11_distinct_over_an_unnested_struct_drops_rows.py` shows the bug on real processes without the fix.

# M2093: DuckDB takes a lambda's parameter for an alias in GROUP BY

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931161 at `3b6c1c28`.
That query gave no error: its planned types differed from DuckDB's, so it fell back to one reducer, with a warning.

The cause is in DuckDB. For `SELECT k AS x, list_apply([100], lambda x: x + k) FROM u GROUP BY x` it gives `[k + k]`, and with `GROUP BY k` or `GROUP BY 1` it gives `[100 + k]`.
Braid renames the parameter when it splits a query, and so gives the right value. A query that is not split goes to DuckDB as written, and so gets DuckDB's wrong value.

## The fix

[The table of DuckDB's bugs](../duckdb-bugs.md) says where queries are rewritten. Such a parameter is renamed.

## What it cost

Nothing.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `lambda-parameter-as-alias`. It [replaces a test](../changed-tests/duckdb-bugs.md) that took DuckDB's wrong answer for the right one.

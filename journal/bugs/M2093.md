# M2093: DuckDB takes a lambda's parameter for an alias in GROUP BY

Kind: wrong answer
Status: open

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931161 at `3b6c1c28`.
That query gave no error: its planned types differed from DuckDB's, so it fell back to one reducer, with a warning.

The cause is in DuckDB. For `SELECT k AS x, list_apply([100], lambda x: x + k) FROM u GROUP BY x` it gives `[k + k]`, and with `GROUP BY k` or `GROUP BY 1` it gives `[100 + k]`.
Braid renames the parameter when it splits a query, and so gives the right value. A query that is not split goes to DuckDB as written, and so gets DuckDB's wrong value.

## What was tried

No fix was tried, since it was found after the last fixes. With another name for the parameter, braid and DuckDB agree on the right answer. `opaque.finish` could refuse such a query.

## The test

`check/bugs/testdata/internal/plan/bug_M2093_test.go` is expected to fail.

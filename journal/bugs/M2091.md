# M2091: A row with an unnamed column that uses COLUMNS is refused as a value

Kind: broken promise
Status: open

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931216 at `3b6c1c28`.
A query uses a subquery's whole row as a struct, and that has an unnamed aggregate with `COLUMNS` in its `FILTER`. The planned type differs from DuckDB's, so the query is refused. The field's generated name is the likely cause, which was not traced.

## What was tried

No fix was tried, since it was found after the last fixes. With `AS` on the column, the answer equals DuckDB's.

## The test

`check/bugs/testdata/internal/plan/bug_M2091_test.go` is expected to fail.

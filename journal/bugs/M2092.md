# M2092: An unused WITH entry that names no table fails the query

Kind: broken promise
Status: open

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931197 at `3b6c1c28`.
DuckDB never binds a WITH entry that nothing reads. `syntax.FreeTables` visits every entry, so braid reports that a table does not exist.

## What was tried

No fix was tried, since it was found after the last fixes. Without the entry, the answer equals DuckDB's.

## The test

`check/bugs/testdata/internal/plan/bug_M2092_test.go` is expected to fail.

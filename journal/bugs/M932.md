# M932: A UNION that is sorted by an `unnest` gives another number of rows than DuckDB

Kind: wrong answer
Status: open

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, at `3186d4d7`. In seed 42145, `(SELECT unnest(...), id ...) UNION (...) ORDER BY unnest(...), 2` inside a sorted query gave 84 rows, and DuckDB gave 42. The cause was not traced.

## What was tried

Nothing. It was found after the last fixes.

## The test

`check/bugs/testdata/internal/plan/bug_M932_test.go` is expected to fail.

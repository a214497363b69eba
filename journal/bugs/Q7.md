# Q7: A VARIANT column that a later load adds fails filters on its fields

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Crash; plain use; promise 1a, and docs/files.md ("a later load may add columns"). `Q7_added_variant_column_fails_filters.py`.

`WHERE v.k::INT = 2` fails after six tries with DuckDB's `INTERNAL Error` and a C++ stack trace. It should count the older rows as NULL, and does if both loads have the column. Every run.

**Cause.** `kernel/inplace.go` `readFields` guards only types that contain `STRUCT(` against files that lack the column, and DuckDB 2.0.0 pushes a VARIANT's fields into the reader too.
**Fix.** Guard VARIANT as well, or move to 2.0.1, which has upstream's test for it.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q7_added_variant_column_fails_filters.py` showed it at `571efa79`, and is right now.

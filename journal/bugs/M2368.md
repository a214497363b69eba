# M2368: A constant that cannot be cast fails a query even if no row reaches it

Kind: other promise
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L29.
A filter with `'k'::DOUBLE` lies above a join that keeps no row. DuckDB counts 0, and braid gives a conversion error. [B11](B11.md) mended this for casts of columns, and left constants.

## What has been done

No fix has been tried yet. The error is clear, and the constant would fail on any row.

## The test

`check/bugs/M2368_bad_constant_fails_where_duckdb_answers.py` is expected to fail.

# Q6: A filter on a VARIANT's field finds nothing

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promises 1 and 19d. `Q6_filter_on_a_variants_field_finds_nothing.py`.

A table is made from JSON with `body::VARIANT`. One field is mostly text, sometimes a number in early rows, and sometimes null in late ones. `WHERE v.code::VARCHAR = '42'`
counts 0 rows, while GROUP BY of the same expression shows 10,000, as DuckDB does over a table. Every run.

**Cause.** `kernel/publish.go` has DuckDB write the column to Parquet, and `kernel/sql.go` `readParquet` lets the reader filter by the field's statistics. Merged over row groups,
those forget the values of another type (upstream 816bf8abe88). **2.0.1 lacks the fix.** **Fix.** Read a VARIANT whole, as `readFields` does a changed STRUCT; not tried.
**Also** loaded Parquet files with such a column. In DuckDB alone, `IS NULL` on the field counted twice its rows.

## The fix

`readFields` reads a `VARIANT` whole, so no filter on a field reaches the reader of Parquet. Iceberg and Delta files with a `VARIANT` were already refused.

## What it cost

A query that picks one field of a `VARIANT` reads all of them.

## The test

`TestAFilterOnAVariantsFieldKeepsItsRows` in `internal/kernel`, and the script in `check/bugs`.

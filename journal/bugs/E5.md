# E5: A created table loses its columns' collations, and a column of NULLs becomes INTEGER

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "Its answer is DuckDB's ... with DuckDB's column names and types". After `CREATE TABLE folded AS SELECT name COLLATE NOCASE AS name ...`, DuckDB's table keeps the collation, and so does braid's view of the same query. Braid's table does not: `WHERE name = 'ANN'` finds 0 rows
for 2, and `count(DISTINCT name)` is 3 for 2. A dbt model changes its answers when it goes from view to table. Also `NULL AS note` is stored as INTEGER, where DuckDB 2.0 keeps the NULL type, so a later `coalesce(note, 'none')` fails. Collations are rare, and the NULL column is usual.

Cause: internal/plan/plan.go:178 takes types from DESCRIBE, which does not show a collation, and internal/plan/build.go:75 changes the NULL type. Fix: refuse a created table with a collated column, and say why. Keep `"NULL"` as the column's type, as loaded tables do, and cast it only in the Parquet file.

Evidence: reproduced 3 of 3 times with E5_created_table_loses_types.py.

## The fix

A column of bare NULLs is INTEGER only in the Parquet file: its own type is kept beside that (`Column.Declared`), and readers get it. A table that DuckDB would give a collated column is refused, with the remedy.

## What it cost

A new field in the columns of a manifest. A table with a collated column cannot be created.

## The test

The last part of `cmd/braid/testdata/define.txtar`, which failed without the fix. `TestATableThatWouldLoseACollationIsRefused` in `internal/plan` also has collations within lists, structs and maps.

## Attempts to break it

An independent reader found that a collation was missed in a member of a UNION, in a tuple, and when it is written in a type, as in `VARCHAR(collation := 'nocase')`. Those are now refused too.
A named job's column of NULLs was still INTEGER to its readers, and now keeps its type as a table's does. `TestATableThatWouldLoseACollationIsRefused` and `TestAnOutputsColumnOfNullsKeepsItsType` failed before.

A named job's output lost its collations too, which is [M151](M151.md).

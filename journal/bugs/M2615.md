# M2615: Five rare forms give wrong rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. [The manual](../../docs/sql.md#bugs-of-duckdb) lists the forms.

## The fix

They are refused, with another way to write each (`workaround/refusals.go`).

## What it cost

Some queries of these forms had right answers, and are refused too.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `sort-after-unnest` and `only-empty-grouping-sets` and `lag-in-own-order` and `limit-in-recursive-union` and `columns-of-full-join`.

# M2614: Three functions pick or rank the wrong rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended DuckDB's other bugs found it, by [running DuckDB's later tests](../duckdb-bugs.md#duckdbs-later-tests) on the embedded version. `min(x, n)` misordered intervals, `quantile(x, f ORDER BY x DESC)` ignored its order, and `rank(ORDER BY x)` was wrong in a frame that ends before its row.

## The fix

Each is written in a form that DuckDB gets right (`workaround/functions.go`).

## What it cost

Nothing for other queries.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `best-n-of-intervals` and `quantile-ignores-descending` and `rank-in-own-order`.

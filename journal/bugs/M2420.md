# M2420: A Postgres client's query that reads no table still loses rows to `extract` of a nanosecond time

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried to break the fix of Q22 found it, by listing the places that open a DuckDB.

## How it showed

Through psycopg, `SELECT count(*) FROM (VALUES (1), (2), (20)) r(i) WHERE extract(year FROM CASE WHEN i < 9 THEN '2024-01-01'::TIMESTAMP_NS ELSE '2025-01-01'::TIMESTAMP_NS END) = 2024` gives 0 for 2.
So does `date_part`, and so do queries over `range` or `generate_series`. All nine such queries were wrong, with no fault.
The answer is right from `braid sql`, with `year(...)`, and in a query that reads a table.

## The promise

Each value equals that of a single-site run (promise 1). Q22's entry says that queries without tables are guarded.

## The cause

A session does not answer those queries. The catalog's sandbox does, and `NewSandbox` in `internal/kernel/sandbox.go` opens its DuckDB with `statistics_propagation` on.

## The proposed fix

Add `disabling(boundsOptimizer)` there, and to the clerk's DuckDB in `clerk.go`, which also lacks it. One function should open all three.

## The fix

The sandbox turns that optimizer off too. The clerk runs none of the user's SQL.

## What it cost

Nothing.

## The test

`check/bugs/M2420_postgres_query_without_a_table_loses_rows_by_date_part.py`, which shows the bug without the fix.

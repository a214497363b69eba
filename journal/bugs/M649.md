# M649: Postgres clients get nested JSON rounded, or invalid

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. A JSON value of 12345678901234567890.12 arrived as 12345678901234567000.0 inside a struct or a map. A list of JSON with a NULL arrived as `[..., NULL]`, and a NaN in a struct as a bare `NaN`, and neither is JSON. These were DuckDB's casts to JSON. F19 had mended the same for downloads only.

## The fix

Results for Postgres clients go through the filters that downloads do, both those of jobs and those that a node answers itself. A column that is itself JSON is sent as it is.

## What it cost

Lists, structs and maps that arrive as JSON and have JSON or floats in them are copied a few more times. That was not measured.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, its case of nested JSON, seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix sent 25 queries of nested values through psycopg to a real node, before and after it, each on a table and on constants, and checked a result of 60,000 rows with NULLs. Nothing broke. Nested JSON now keeps its `\u` escapes, and a list of JSON loses its spaces.

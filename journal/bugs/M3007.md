# M3007: `INSERT ... SELECT $1 FROM t WHERE id >= $1` fails if the target's type differs from the filtered column's

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

With a `BIGINT` target and an `INTEGER` id, asyncpg gets "Cannot compare values of type INTEGER and type VARCHAR". The same happens for a `DATE` target and a `TIMESTAMP` filter, also with psycopg's untyped text. It showed in every run. This is a regression, and a81cffc7 inserts the rows.
A like form changes its answer in silence: `INSERT INTO w (ts) SELECT $1 AS x FROM t WHERE instant >= x::timestamptz`, with `2027-01-01 03:00:00+02`, now drops the offset in the filter too, and inserts two rows where it inserted four.

## The promise

The Postgres clients work, with their parameters (docs/clients.md).

## The cause

`castSelected` (pgwire/catalog/parameters.go), from the fix of [M2832](M2832.md), gives the parameter the target's type. DuckDB then sees two types for it and infers none, so it becomes text.

## The fix

As for [M3000](M3000.md).

## What it cost

Nothing.

## The test

`check/bugs/M3007_insert_whose_parameter_also_filters_fails.py` plays it on real processes.

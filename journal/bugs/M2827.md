# M2827: asyncpg drops a parameter's fraction beside `extract`, `date_part` or `round` of an integer, so a filter keeps other rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

With 10.5, `WHERE extract(hour FROM seen) >= $1` keeps the row of ten o'clock. Postgres with the same driver, DuckDB's own client, and braid through psycopg all leave it out. A `Decimal` is cut too. It showed in every run.

## The promise

Braid keeps a driver's numbers exact, or refuses the query (docs/clients.md).

## The cause

These functions give `numeric` or `double precision` in Postgres, and an integer in DuckDB. `inferParameters` (pgwire/catalog/describe.go) therefore describes the parameter as `int8`, and asyncpg truncates any number that it sends as one. It does the same beside an integer column in Postgres, so only such functions differ.

## The fix

An integer parameter is described as `numeric` if it is compared with `extract`, `date_part`, `round`, `floor`, `ceil`, `trunc` or `sign`, or if its type changes when those calls are widened. A whole value is still written as an integer.

## What it cost

Such a query is inferred twice, and `extract(...) + $1` is now a `numeric`, as in Postgres.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2827_asyncpg_cuts_a_fraction_beside_extract.py` plays it on real processes.

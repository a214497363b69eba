# M2821: Through asyncpg, `sum(n) // $1` does not round down, and `coalesce($1, x)` with NULL rounds a decimal of many places

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

With a sum of 6 and the integer 4, `sum(qty) // $1` gives 1.5, and `HAVING sum(qty) // $1 = 1` loses its row. DuckDB gives 1, and so does braid for a literal or through psycopg. A `UBIGINT` or `HUGEINT` column under `//` becomes a double, and loses its last digits.
With NULL, `UPDATE t SET rate = coalesce($1, rate)` rounds a `DECIMAL(38, 30)` to 23 places for good, and `coalesce($1, total)::VARCHAR` gains `.000`. It showed in every run.

## The promise

Each value equals DuckDB's (docs/guarantees.md). Braid keeps a driver's numbers exact, or refuses the query (docs/clients.md).

## The cause

`inferParameters` (pgwire/catalog/describe.go) keeps only the Postgres type. `HUGEINT`, `UBIGINT` and every decimal are all `numeric`, so `numericLiteral` writes `'4'::DECIMAL(1,0)`, and DuckDB's `//` on a decimal is a plain division in doubles.
`withValues` writes a NULL as `NULL::DECIMAL`, which is `DECIMAL(18, 3)`.

## The fix

A description keeps DuckDB's own type for each parameter. Where that is an integer wider than `BIGINT`, a whole value or a NULL is written as `HUGEINT`. Any other numeric NULL is `DECIMAL(1,0)`, which changes no type beside it.

## What it cost

Nothing that we know of.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2821_whole_parameter_beside_a_sum_becomes_a_decimal.py` plays it on real processes.

# M5321: A Decimal below one is stored in a text column without its leading zero.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Drivers often send numbers as strings ... Braid keeps them exact" (docs/clients.md).

`pandas.to_sql` makes a text column for `Decimal` values. Through psycopg, `Decimal("0.25")` is stored as `.25`. Postgres stores `0.25`. The number is the same, but joins and filters on the text miss it. It repeated 3 times in 3.

## The cause

`numericLiteral` in `internal/serve/pgwire/value/literal.go` gives it the type `DECIMAL(2,2)`, which DuckDB prints without a zero.

## The fix

A numeric parameter's type has at least one digit before the point, if 38 digits allow it.

## What it cost

`SELECT $1` of 0.25 has the type `DECIMAL(3,2)`, as DuckDB's own literal has.

## The test

`check/bugs/M5321_decimal_below_one_is_stored_without_its_zero.py`. Also `parameters` in Flight's `testdata/with_adbc.py`.

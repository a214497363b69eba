# M2826: `round(x::numeric, $1)` keeps at most seven places, whatever the parameter asks for

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

With psycopg and the parameter 9, `round(x::numeric, %s)` gives 0.9562673 for 0.9562672548360985. The literal 9 gives 0.956267255, as Postgres does for both. SQLAlchemy's `func.round(cast(x, Numeric), 9)` therefore gives one value over psycopg2 and another over psycopg. It showed in every run.
With asyncpg the query fails, since the parameter is inferred as text.

## The promise

A cast to `numeric` "has DuckDB's three places, except in a division or directly inside `round`", and braid keeps numbers exact or refuses the query (docs/clients.md). Seven places is neither DuckDB's answer nor Postgres's.

## The cause

`useOfCast` (pgwire/numeric_use.go) reads the word after the comma with `strconv.Atoi`, and takes a failure for 0 places. A bound parameter is `('9'::INTEGER)`. A column or an expression there has the same effect.

## The fix

Any second argument but a plain number keeps the most places.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M2826_round_to_a_parameters_places_keeps_seven.py`, which shows the bug without the fix.

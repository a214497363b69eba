# M2825: SQLAlchemy's division by a `Float` keeps only seven digits, so totals are off by whole units

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

For a `BIGINT` of 123456789 and a `DOUBLE` of 1.0 that the model declares as `Float`, `cents / rate` gives 123456790. Dividing that `Float` column by the Python number 3.3 is wrong from the eighth digit. It showed in every run, over both psycopgs.
Postgres gives the exact values, and so does braid if the column is declared as `Double`.

## The promise

SQLAlchemy's queries are listed as working (docs/clients.md, promise 39a). The answer is DuckDB's for the SQL that arrives, but the user wrote no cast. The same fault with `NUMERIC` was mended as the second half of [W7](W7.md).

## The cause

SQLAlchemy sends `cents / CAST(rate AS FLOAT)`. `FLOAT` has 64 bits in Postgres and 32 in DuckDB, which then divides in 32 bits too. `useOfCast` (pgwire/numeric_use.go) looks only at casts to `numeric`. `as_float()` of a JSON field sends the same cast.

## The fix

A Postgres client's `CAST(x AS FLOAT)` is to `DOUBLE` if it is a divisor or reads a JSON field, which are the two places where SQLAlchemy adds it. To widen every `FLOAT` would break `x = 0.1::FLOAT` on a column of 32 bits, which follows the documented dialect.

## What it cost

Such a quotient is now a `DOUBLE`.

## The test

`check/bugs/M2825_sqlalchemys_division_by_a_float_has_seven_digits.py`, which shows the bug without the fix.

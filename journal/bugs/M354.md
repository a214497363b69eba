# M354: A Postgres parameter is rounded in `$1::numeric[]`, and loses nanoseconds if it has an offset

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. `rate = ANY($1::numeric[])` with 0.2514 found the row of 0.2510. With psycopg2, which writes numbers into the SQL, `%s::numeric` rounded too, and SQLAlchemy's `n / CAST(0.0003 AS NUMERIC)` divided by zero.
The fix of [G21](G21.md) widened a bare `numeric` only right after one quoted string.
Also, `seen = $1` on a TIMESTAMP_NS column found nothing if the value ended in `Z`. Such a value is given the Postgres type that is inferred for it, which has only microseconds.

## The fix

`withNumericWidths` starts from the cast and finds its whole operand. If that reads no column, the type gets the most places of any value in it, and a value with over 38 places is an error.
A description now says which parameters the query needs with nanoseconds, and a value of no stated type that has them is written in that type.

## What it cost

Nothing.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "nor by a cast to numeric, nor to microseconds", seen to fail without the fix.

## Attempts to break it

An independent tester sent about 50 casts and parameters through psycopg to a real node. Arrays, in text and in binary, and nanoseconds with `Z` or an offset found the right row. `($1 / 100)::numeric`, `($1 * 0.01)::numeric`, `numeric '0.2514'`, `$1::dec` and a cast of a `CASE` were still rounded to three places (reported as M522).

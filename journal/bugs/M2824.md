# M2824: One NaN or infinity from psycopg2 cuts the numbers beside it to seven digits, and a `MERGE` or `UPDATE` stores them so

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

`execute_values` sends the rows `(1, 1234567.89)` and `(2, nan)` to `MERGE INTO t USING (VALUES %s)`. The `DOUBLE` column then holds 1234567.875. pandas uses NaN for every missing value, so one gap changes a whole column.
The same happens to a list with a NaN. With an open bound, `id BETWEEN %s AND %s` for 16777217 and infinity also matches the id 16777216. It showed in every run, and not with `None` or a finite bound.

## The promise

Braid keeps the numbers that drivers send exact, or refuses the query, and psycopg2's values are listed as working (docs/clients.md, promise 39a). The user wrote no cast.

## The cause

psycopg2 writes these values as `'NaN'::float`, `'Infinity'::float` and `'-Infinity'::float`. `float` has 64 bits in Postgres and 32 in DuckDB, where it is also the common type beside any integer or decimal. `withDuckLiterals` (pgwire/literals.go) leaves the cast alone.

## The fix

`floatLiteral` rewrites those three literals as `DOUBLE`.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M2824_one_nan_from_psycopg2_cuts_floats_to_seven_digits.py`, which shows the bug without the fix.

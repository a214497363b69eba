# W8: psycopg2 sends a `Decimal` with an exponent as a `DOUBLE`

Kind: wrong answer
Status: a limit

## How it showed, and its cause

The tester of the clients found it at `571efa79`. `Decimal('1E+18')` matches 20 ids for one, since psycopg2 writes a bare `1E+18` into the SQL, and that is a `DOUBLE` in DuckDB.

## Why no fix is possible

Braid cannot tell that text from a literal that a user typed, for which it promises DuckDB's answer. To refuse it would refuse such ordinary SQL as `bytes > 1e9`.
A second reader judged that it breaks no promise. Send such a number as a string. Its script in `check/bugs` is expected to fail.

# M2830: Bytes that come in Postgres's hex form are stored garbled, if an `INSERT` has more than 32 such values or takes them from a `SELECT`

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

With pgx's simple protocol, one `INSERT ... VALUES` of 32 rows stores the bytes `00 ff 10`. With 33 rows it succeeds too, and every row holds `00 66 66 31 30`: a zero byte and the letters `ff10`.
The same happens to one value in `INSERT INTO t SELECT 1, $1`, in pgx's exec and simple modes, and in `CAST($1 AS bytea)`, in its simple mode. It showed in every run, and Postgres stores the right bytes in all of these.
An `UPDATE` garbles such a string too in `b || '...'`, as the only result of a `CASE`, and if it is written as `E'...'`.
The script sends the same SQL and parameters as pgx, through psycopg.

## The promise

pgx is listed as working in four modes, and docs/clients.md advises sending many rows as one `VALUES` list. A confirmed write stores other values than it was given, and whether it does depends on its number of rows.

## The cause

DuckDB reads `'\x00ff10'` as one escaped byte and four letters. `changeableStrings` (pgwire/literals.go) gives up on all strings in `VALUES` beyond `mostInValues`, a count that includes strings with fractions. It leaves them to `refuseRounding`, which looks only for fractions.
It also skips a string before `AS`, and `blobLiteral` knows only `::bytea`. In `INSERT ... SELECT` the string is inferred as text, and the write casts it afterwards.

## The fix

A query is refused if it still has such a string after the others have been given their types, and its plan converts text to `BLOB`. The error advises `$1::bytea`. `CAST('...' AS bytea)` is read rightly.

## What it cost

A long list of untyped bytes needs that cast.

## The test

`check/bugs/M2830_hex_bytes_are_stored_as_their_digits.py`, which shows the bug without the fix.

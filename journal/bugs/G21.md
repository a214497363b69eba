# G21: A parameter without a type is rounded to the column's type

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md lists pgx's "four modes of sending a query" as working. In its exec and simple modes pgx sends a float as text of no stated type, as psycopg does a string.
Braid writes that as a string literal, which DuckDB rounds to the column's type. So `kg > $1` with 2.5 missed a row of 3, and `price >= $1` with 0.251 counted a row of 0.25.
Postgres refuses the first and answers the second exactly; with a typed value braid is right too. Any user of such a driver who compares with a fraction meets it.
The cause is `pgwire/value/literal.go:25` and `:107`: `NeedsType` assumes that both databases convert a string alike.
Make it true for text that is a number with a fraction or an exponent, and write an exact decimal when the inferred type is a number, also if that is an integer.
A sibling: in pgx's simple mode, bytes arrive as `'\x00ff'` without a cast, and match no row.
Reproduced 3 of 3 times with G21_untyped_parameter_is_rounded.py, and by hand with pgx.

## The fix

Before a query runs, the node finds each string that holds a fraction or bytes in hex, and infers the type that it would be converted to (`withExactLiterals`). For a decimal it writes the exact number, for bytes it writes those, and for an integer it refuses a fraction, as Postgres does. Parameters are in the SQL by then, so this covers pgx's simple mode and JDBC's `setString` too. A parameter that is declared or described as an integer is refused likewise.

## What it cost

A query with such a string is described before it runs, which takes milliseconds. `kg > '2.5'` on an integer is now an error for Postgres clients.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "a value without a type is not rounded", which failed without the fix.

## Attempts to break it

An independent reader tried some 50 places and spellings of such a value. These were still rounded, and are now exact or refused: `$1::numeric`, which has three places in DuckDB; a string in `CREATE VIEW`; one among numbers in `VALUES`; `E'0.251'`, `$$0.251$$` and `'0.25_1'`.
One string whose type could not be inferred also left all the query's others unchecked; each is now tried alone. The cases are in the same test.

What was left then, such as a string in a macro's body or in `JOIN (VALUES ($1))`, is [M4](M4.md).

A second reader found the ways that [M4](M4.md) lists. JDBC's `setString` in `VALUES` was refused after that fix.

# M2829: Lists of digit strings, floats, decimals or zoned times fail through psycopg's `ClientCursor`, and psycopg2 cannot store an empty list

Kind: other promise
Status: fixed

## Who found it

The tester of the clients.

## How it showed

Under `ClientCursor`, `code = ANY(%s)` works for `['HAM']` and fails once the list has a code such as `'7'`: "Cannot compare values of type VARCHAR and INTEGER". `code = ANY('{7,8}')` fails so from any client.
`x = ANY(%s)` fails for `[0.5]`, and likewise for decimals, times with a zone and dates as strings. With psycopg2, `INSERT INTO t VALUES (%s)` stores any list but an empty one or one of only `None`.
So a nightly script breaks on its data. These errors showed in every run, and Postgres answers them all. pgx's simple protocol fails on floats and times too.
One rare form is a wrong answer, and is not in the script: `'007' = ANY('{7}')` is true.

## The promise

The Postgres clients work (promise 39a), and docs/clients.md lists psycopg's arrays and psycopg2's values. [W19](W19.md) mended only some forms, and [M2722](M2722.md) gave some of those up again.

## The cause

`arrayLiteral` (pgwire/literals.go) guesses each element's type from its text, and not from the other side of `ANY`. It leaves an array alone if any element has a fraction or an offset, even where the cast is to `float8[]` or `timestamptz[]`. It does not see an array with neither `ANY` nor a cast.

## The fix

`= ANY` of such a string becomes an `IN` list, whose strings take the other side's type. An array with a cast to `float8`, `timestamptz` or text is always read. A string such as `'{}'` is given the array type that the query needs.

Decimals with a fraction under a cast to `numeric[]` still fail with a clear error, since DuckDB would round them.

## What it cost

A query with the string `'{}'` takes one more description.

## The test

`check/bugs/M2829_array_literals_of_psycopgs_client_cursor_fail.py`, which shows the bug without the fix.

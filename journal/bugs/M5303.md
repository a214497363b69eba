# M5303: Inside a transaction, INSERT stores a VARIANT's or a UNION's values as text.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A finished job gives DuckDB's answer" (docs/guarantees.md).

With psycopg's default settings, `INSERT INTO events VALUES (1, 42, 42), (2, {'kg': 7}, 'seven')` fills a `VARIANT` and a `UNION(n INTEGER, s VARCHAR)`. Every value is then a text: `variant_typeof` is `VARCHAR`, and `v.kg` and `u.n` are NULL.
With autocommit the same statement gives DuckDB's rows. A `JSON[]` that has a JSON string fails at `COMMIT`, probably for the same reason. It repeated 3 times in 3.

## The cause

`upload.compute` in `internal/serve/pgwire/upload.go` keeps each value as `CAST(... AS VARCHAR)`, and assumes that a cast back gives the same value.

## The fix

The query that computes a value's text also casts it back, unless the type is a plain one, and fails if that gives another value (`textOf`). So no list of unsafe types is needed. JSON within a list or a struct is compared without its spaces, which it may lose.

## What it cost

Such a value can be inserted only with autocommit.

## The test

`check/bugs/M5303_transaction_stores_a_variant_as_text.py`. Also `TestTransactions/values` in `internal/serve/pgwire`.

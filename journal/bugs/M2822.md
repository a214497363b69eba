# M2822: psycopg's list of strings is read as text in `contains($1, k)`, `len($1)` and `($1)[i]`, so a filter or a `DELETE` matches other rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

With the list `['HAM2', 'LOS']`, `WHERE contains(%s, depot)` also matches `HAM`, and a `DELETE` with that filter removes its row. `len(%s)` is 10 and not 2, so `len(%s) = 0 OR ...` is false for an empty list. `(%s)[1]` is `{`.
It showed in every run. DuckDB's own client gives the right rows for the same SQL and list, and so does braid for `list_contains`. This is [W2](W2.md) in other places.

## The promise

A job gives DuckDB's answer (docs/guarantees.md), and a Postgres client gets the whole answer or an error (promises 29 and 39a). Arrays are listed as working with psycopg.

## The cause

psycopg sends a list of strings as `{HAM2,LOS}` with no type. These functions take either a list or text, so `inferParameters` (pgwire/catalog/describe.go) settles on text, and `contains` looks for a substring.

## The fix

A value that has no type and reads as an array is refused if it reaches a function that takes either text or a list, and the query also binds with a list in its place. The error gives both casts. A client that has asked for the types is not affected.

## What it cost

Text such as `{}` needs `::text` in those places. A list that reaches such a function through several aliases, or a `VALUES` list, is still read as text, as it is in Postgres.

## The test

`TestParametersKeepTheirMeaning`. `check/bugs/M2822_list_parameter_is_read_as_its_text.py` plays it on real processes.

# M7352: COPY drops the backslashes of the strings in a struct or a nested list.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Plain use. `COPY ... FROM STDIN` writes SQL tables, and nested types travel "as JSON" (docs/clients.md).

A `STRUCT(street VARCHAR)` is copied out as CSV and in again. A line break in it becomes the letter `n`. A row from Python's `json.dumps`, as psycopg writes a dict, stores `Zürich` as `Zu00fcrich`. There is no error.
Lists of structs and lists of lists do the same, in the formats text and CSV. The binary format is right.

Two more of braid's own outputs cannot be copied in again, but fail clearly at the end: a `MAP`, and an interval such as `-1 days +02:00:00`.

## The cause

`setText` in `internal/serve/pgwire/upload.go` keeps the text as it is if the column travels as JSON. It is then cast from `VARCHAR`, by DuckDB's own syntax for structs, in which a backslash only quotes the next letter.

## The fix

`COPY` casts a nested value through `JSON` if it is JSON, as the binary format did. It also reads the interval that braid writes.

## What it cost

Such values are computed in batches on the node, which is slower than passing on their text.

## The test

`check/bugs/M7352_copy_garbles_the_strings_in_nested_values.py`.

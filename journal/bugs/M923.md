# M923: A dbt seed misreads hex in a `bytea[]`

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the fix of [M655](M655.md) found it. `[\x00ff]` in a column that is stated as `bytea[]` becomes the three bytes `00 66 66`, where `\x00ff` in a `bytea` is two.
`exact_column` in the adapter rewrites Postgres's hex only in a plain `bytea`, and DuckDB's cast takes just two digits after `\x` for a byte.

## What was tried

No fix was tried, since it was reproduced only after the round's last fixes. The adapter should rewrite each element, or refuse such a value.

## The test

[The reproduction](../../check/bugs/M923_seed_misreads_hex_in_a_list_of_bytes.py) runs dbt on a real node, and is expected to fail.

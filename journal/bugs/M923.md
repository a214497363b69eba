# M923: A dbt seed misreads hex in a `bytea[]`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the fix of [M655](M655.md) found it. `[\x00ff]` in a column that is stated as `bytea[]` becomes the three bytes `00 66 66`, where `\x00ff` in a `bytea` is two.
`exact_column` in the adapter rewrites Postgres's hex only in a plain `bytea`, and DuckDB's cast takes just two digits after `\x` for a byte.

## The fix

In a type that has `bytea` inside it, the adapter refuses `\x` with more than two hex digits, and names the spelling `\x00\xff`. To rewrite each element it would have to parse DuckDB's lists and structs.

## The test

[The reproduction](../../check/bugs/M923_seed_misreads_hex_in_a_list_of_bytes.py) runs dbt on a real node, and fails with the adapter of 571efa79. `TestDefinitions/dbt` in `internal/serve/pgwire` has more cases.

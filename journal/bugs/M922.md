# M922: A dbt seed drops a zone's name in a stated `timestamp`

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the fix of [M655](M655.md) found it. With `timestamp` in `column_types`, `2027-01-04 10:00:00 Europe/Berlin` and the same with `Asia/Tokyo` both become 10:00:00, and the seed builds.
`exact_column` in the adapter refuses only an offset that is written as a number, and DuckDB's cast drops a name too.

## What was tried

No fix was tried, since it was reproduced only after the round's last fixes. The same refusal should cover a name other than UTC's.

## The test

[The reproduction](../../check/bugs/M922_seed_drops_a_zones_name.py) runs dbt on a real node, and is expected to fail.

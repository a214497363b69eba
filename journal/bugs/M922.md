# M922: A dbt seed drops a zone's name in a stated `timestamp`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the fix of [M655](M655.md) found it. With `timestamp` in `column_types`, `2027-01-04 10:00:00 Europe/Berlin` and the same with `Asia/Tokyo` both become 10:00:00, and the seed builds.
`exact_column` in the adapter refuses only an offset that is written as a number, and DuckDB's cast drops a name too.

## The fix

After a time, the adapter allows only nothing, `Z`, `UTC`, `GMT` or an offset of zero, and refuses the seed otherwise. A list of what is allowed also caught `10:00:00 PM`, which DuckDB's cast reads as 10 in the morning.
It costs this: in a struct that has both a `timestamp` and text, text such as `10:00 sharp` is refused too.

## The test

[The reproduction](../../check/bugs/M922_seed_drops_a_zones_name.py) runs dbt on a real node, and fails with the adapter of 571efa79. `TestDefinitions/dbt` in `internal/serve/pgwire` has more cases.

# M655: A dbt seed's timestamps lose their offsets

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. A seed with `2027-01-04T10:00:00+02:00` and `2027-01-04T10:00:00+09:00` built, and both rows had 10:00:00. The adapter inferred a timestamp without a zone, and DuckDB's cast of the text drops the offset. Also, `\x00ff` in a `bytea` column became three bytes.

## The fix

A column of no stated type is a `timestamptz` if any of its values has an offset. An offset other than zero fails the seed if `column_types` gives a time or timestamp without a zone. A `bytea` in hex is read as Postgres reads it.

## What it cost

A seed's column whose times end in `Z` is now a `timestamptz` too. A seed that states `timestamp` for times with offsets now fails.

## The test

`TestDefinitions/dbt` in `internal/serve/pgwire`, its paragraph on instants and bytes, seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix built 17 seeds with dbt on a real node, before and after it. Offsets were kept with fractions, without a colon and beside times that have none, and no seed came to fail. Two things are as before: a zone's name is dropped in a stated `timestamp` ([M922](M922.md), open), and `\x00ff` in a `bytea[]` is not read as hex ([M923](M923.md), open).

# M2722: a Postgres client's array literal rounds fractions to integers and ignores PM, so a filter matches other rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

`k = ANY('{1.5}'::int[])` matches the row with 2. `seen = ANY('{"2027-01-04 10:00:00 PM"}'::timestamp[])` matches the row of ten in the morning. It showed in every run.
This is new with 4191c263. 66e960da refuses both, and for the first it says that the value would be rounded. It refuses the control too, so the script cannot run there.

## The promise

Braid keeps numbers that come as strings exact, or refuses the query (docs/clients.md). A parameter with PM is refused for the same reason.

## The cause

`arrayLiteral` (pgwire/literals.go) rewrites the string as a list of strings. The check for rounding does not look inside the cast of a list, and the elements do not pass through `duckTime`.

## The proposed fix

Decode the literal as a parameter of the type that the cast names, with `value.Decoder`, which has both checks.

## The fix

An array with an element that DuckDB might round or cut is not rewritten, so it is refused as it was before.

## What it cost

`'{0.25}'::numeric[]` is refused too. `ARRAY[0.25]` works.

## The test

`check/bugs/M2722_array_literal_rounds_fractions_and_drops_pm.py`, which shows the bug without the fix.

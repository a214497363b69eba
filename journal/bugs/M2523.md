# M2523: Polars' `Int128` column loads as bytes, so its maximum and its order are wrong

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

Polars writes 2 and 256 in an `Int128` column, and reads them back. Braid loads the column as a `BLOB` of little-endian bytes, with exit code 0, so 2 sorts after 256. The only sign is the type in the list of new columns.
A `Duration` column in the same file then loads as a bare number, though it is refused otherwise. An earlier tester left this as a lead.
It shows every time, with `check/bugs/M2523_polars_int128_loads_as_bytes.py`.

## The promise

Promise 40a: a file that is accepted gives all its rows with no value changed. Other types that only the footer's notes explain are refused by name (promise 40d).

## The cause

Parquet has no such type, so Polars stores 16 plain bytes and names the type in the `ARROW:schema` note. By reading, Arrow's Go library cannot parse an integer of 128 bits, and `arrowColumns` in `internal/kernel/notes.go` then ignores the whole note.

## The fix

The file is refused when Arrow's library reports such an integer in its note.

## What it cost

Such a column must be written in another type.

## The test

`check/bugs/M2523_polars_int128_loads_as_bytes.py`.

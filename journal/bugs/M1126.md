# M1126: Intervals and periods loaded as bare numbers, and a list lost its structs

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Spark's interval of a day and two hours was `93784000000`, and pandas' period `2027-01` was `684`. Their units are only in notes in the footer.
In Parquet's old layout, DuckDB reads a list of structs of one field as a list of that field.

## The fix

Each is refused by name unless its type is given, as a duration is.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestANumberWhoseUnitIsOnlyInANoteIsRefused` and `TestAListThatWouldLoseItsStructsIsRefused` in `run/load`.

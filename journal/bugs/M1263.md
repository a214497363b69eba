# M1263: A new table refused a folder whose time has a zone

Kind: broken promise
Status: fixed

## How it showed, and its cause

DuckDB gives `ts=2027-01-04T05:00:00Z` the type `TIMESTAMP`. Since [M1124](M1124.md) a time in UTC does not go into that type, so the first load was refused by its own choice.
Its error advised a table where the column is `TIMESTAMPTZ`.

## The fix

Such a column is a `TIMESTAMPTZ`, as it is in a file.

## The test

`TestATimeThatIsKnownToBeInUTCKeepsItsZone` in `run/load`.

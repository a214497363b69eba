# M2102: `get` to Iceberg commits times that Iceberg cannot hold

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`TIME '24:00:00'` was committed, and pyiceberg read it as 00:00:00. An infinite date in a list was committed too, and reading the table's rows into Python then failed with an overflow.
Only top-level dates and timestamps were checked.

## The fix

The walk that finds NULLs in required fields, at any depth, also finds these values. Nothing is committed if there is one.

## The test

`TestAValueThatTheTableCannotHoldIsRefused` in `internal/source/lake`.

# M146: A bit that flips in the list of rows that a deletion vector deletes changes the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[A3](A3.md) left this one file without a checksum. A map writes it out from the vector, and DuckDB reads it back.

## The fix

It is hashed as it is written, and compared after the task, as the copies of attached files are.

## What it cost

Two passes of SHA-256 over that list.

## The test

`TestABitThatFlipsInAListOfDeletedRowsIsFound` in `internal/run/site`, which failed without the fix.

## Attempts to break it

An independent reader saw the test fail with the fix taken out, and otherwise only read. The other files that a map is given of a table, its data files and position deletes, are hashed as they are fetched.

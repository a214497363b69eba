# M431: A BLOB within a STRUCT in JSON lines keeps its escapes as bytes

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M350](M350.md) found it, with a test of that fix. The text `\xC3` became four bytes inside a STRUCT, where it is one in a column of its own. DuckDB's cast from JSON does not undo the escapes there.

## The fix

The value is cast to text first, and then to a BLOB (`withBlobsAsText` in `kernel/text.go`).

## What it cost

Nothing.

## The test

`TestNoCastAddsOrUndoesEscapes` in `internal/run/load` has a case that failed without the fix.

## Attempts to break it

An independent tester loaded 3,000 rows of JSON lines with random bytes in a list within a STRUCT. All came back as they were, where 1,451 rows differed with the previous release. Escaped bytes in a MAP's keys and values and in an array, from CSV fields, were kept too.

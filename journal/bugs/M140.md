# M140: A changed copy of a file counts twice once a hundred later loads have come

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[B16](B16.md)'s fix searched all history for a file's bytes, but for its rows only among the last 100,000 files. So a correction of an older file, given under the wrong day or at the wrong site, was loaded beside it.

## The fix

A load of up to 100 files has two of each file's sampled rows in its record. For a larger one, a node reads them from its list once (`loadsWithRows` in ledger/contents.go). The loads that show an offered file's rows are compared first, on a budget of their own.

## What it cost

`Load.RowMarks` is now set for up to 100 files, and not 15, so it has up to 1 kB. A record without it is searched by its list. A node keeps 16 bytes more for each file of its own site's larger loads.

## The test

`TestAChangedCopyOfAFileOfAnyLoadIsRefused` in `internal/ledger`, which failed without the fix.

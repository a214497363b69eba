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

## Attempts to break it

On real nodes, an independent reader made loads of 1, 15, 16, 100, 101 and 250 files, then 105 more loads, and restarted the site. A file of each of the six was corrected in one row or in a tenth, reversed, or grown by 40%.
All 24 were refused with `--replace` under a wrong day, and 23 in the same partition at another site. The other was a grown one, which no longer had nearly all its sampled rows in common with the old, as docs/reloading.md demands there.
In another partition, under a new name and with no flag, all count as new. That is documented too, since a daily snapshot looks the same.

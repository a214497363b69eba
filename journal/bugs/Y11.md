# Y11: One new flag doubles every rotated log

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 17a, and "`--append` does not add a rotated file". A rotated folder is loaded nightly with `--append`. One night has `NA`, and the error says to pass `--null`.
With that flag all the rotated files load again: 500 rows for 300. Any other option does it, such as `--type` or `--date-format`.
Cause: `matchMoved` in `internal/ledger/offer.go` pairs only files that are `readAlike`. `judge` then passes over its `otherOptions` case because of `Append`, and takes the equal bytes for new rows.
Fix: pair rotated files whatever their options, and refuse as for an unmoved file, or pass them over.

## The fix

A rotated file is paired with the loaded one whatever their options. It is then refused as an unmoved one is, and `--skip-loaded` passes over it. [The design](../knowing-files-again.md) has the rule and its options.

## What it cost

A script that gains a flag needs `--skip-loaded` too, for as long as the old files are in its folder.

## The test

`TestALoadedFileIsKnownAgain` in `internal/run/load`. The script in `check/bugs` plays it with the command line.

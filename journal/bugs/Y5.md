# Y5: `--header --columns` swaps columns whose order has changed

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a, and "matched by their columns' names, in any order". Braid refuses the default CSV of pandas, whose index has no name, and advises these flags. A later file's header
has `dest,origin` for `origin,dest`, and its values change places in silence.
Cause: `readHeader` in `internal/textfile/csv.go` only counts the fields.
Fix: refuse a header that has one of the given names in another place, or match those by name.

## The fix

A header that has one of the given names in another place is refused (`doubtHeader` in `textfile/csv_doubts.go`). So are two files of one load whose own headers have a name in different places (`refuseDoubts` in `load/doubts.go`). [The design](../doubtful-files.md) has the options.

## What it cost

A deliberate swap needs `--trust-rows`.

## The test

`TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` in `internal/run/load`, and the script in `check/bugs`.

# Y6: A log that grew and was then rotated counts twice

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 17a. A live log always gains some lines between its load and its rotation, and its script must give `--append`. All its loaded rows then come again: 2,520 for 1,520.
Growth alone is refused even with `--append`, and rotation alone is passed over. The notice is the one that such a script prints every night.
Cause: `shorterVersion` in `internal/ledger/offer.go` demands `sharesPath`.
Fix: also accept a loaded file whose path is offered with other bytes, as `matchMoved` does. Better, keep each file's length, and load only what follows an unchanged prefix.

## The fix

A load keeps each text file's length. A file that begins with the bytes of a loaded one of its partition is refused, even with `--append`. A file of an older load, which has no length, is known by its first row and its sample, if it has over 30 rows. [The design](../knowing-files-again.md) has the rule and its options.

## What it cost

A live log that grows between its load and its rotation is refused, as one that only grew already was. Load only rotated logs, or use `--replace`. A list of files has some ten bytes more for each.

## The test

`TestALoadedFileIsKnownAgain` in `internal/run/load`. The script in `check/bugs` plays it with the command line.

# Y10: `--replace` of a reused name wipes all its earlier nights

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of loading found it at 571efa79. `today.csv` was loaded with `--append` on three nights. Correcting the third with `--replace` left 100 rows of 300.
The guards let one new file stand for every old file of its path or name. A spool's `batch.csv` and rotated logs went the same way.

## The fix

Files are matched one to one, by bytes and rows before paths and names ([the design](../matching-replacements.md)). An old file that is left over needs `--drop-unmatched`.
That flag now works in a table without partitions too. The refusal there used to advise a drop, which cannot be reverted.

## What it cost

A script that replaces rotated logs, and means the oldest to go, needs the flag. So may a merge of several files into one.

## The test

`TestAReplacementTakesOutOnlyWhatItMatchesOneToOne` in `internal/ledger`, whose cases of reused names, spools and logs failed without the fix. `check/bugs` has the tester's script.

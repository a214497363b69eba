# Y22: Files without rows let retention empty a table

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of loading found it at 571efa79. A table keeps two days, and its export has been broken for ten. One file with only a header was loaded under yesterday's date, and every row expired within a minute.
`horizon` counted back from the newest partition, whether or not that had rows. An export that left such a file every night emptied the table a day at a time, and the mended export's older days were then passed over.

## The fix

`horizon` in `ledger/retention.go` counts back from the newest loaded partition that has rows. Expiry, the check for `--drop-now` and the loader's passing over all use it.

## What it cost

A table that rightly gets no rows for a while keeps its last days until rows come again, as one that gets no files already did.

## The test

`TestNightsWithoutRowsDoNotMoveTheHorizon` in `internal/ledger`, which loads a header on each of seven nights, and failed without the fix. `check/bugs` has the tester's script.

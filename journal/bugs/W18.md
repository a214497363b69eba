# W18: A filter skips an Iceberg file's last rows if its writer cut their bound to milliseconds

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer by promise 1; plain use. But the log is at fault, and promise 40b holds: given the same filter, pyiceberg and deltalake skip those rows too. Both logs were made by hand, and neither writer was run.

- W18: an Iceberg log that is made from Delta's has each file's latest time cut to the millisecond. A filter for the rows after a time in that millisecond, as a watermark is, finds 0 of 1. By reading, it takes a table that is attached by its catalog, since braid reads a UniForm folder as Delta.
- W14: a Delta bound whose zone's offset lacks its seconds is 21 s late, and `ts = '1900-01-01'` finds 0 of 3. It takes a time from before that zone had a standard offset.

Cause: `icebergBound` and `deltaBound` in package lake trust these bounds, though the package means to widen any that writers round. Fix, which is cheap: widen Iceberg's upper bound by 999 µs if it is a whole millisecond; and widen by a minute a Delta bound from before 1973 that has an offset.

## The fix

`uncut` in `lake/iceberg.go` raises a timestamp's upper bound that is a whole millisecond to the end of that millisecond. That never reaches another second, so no file gains an hour or a day.

## What it cost

A filter within that millisecond reads one more file. Files that were listed before the upgrade keep their bounds until the table is detached and attached again.

## The test

`TestAnUpperBoundInWholeMillisecondsCoversThatMillisecond` in `internal/source/lake`, and the script in `check/bugs`.

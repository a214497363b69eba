# Y29: `revert` leaves the type that the bad file brought

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 17b and 1. A correction from a spreadsheet has `1.23457E+11` for an id, which widens the column to `DOUBLE` (the load says so). After `revert` the old rows are back,
but `'S' || id` is `S123456789012.0`, at every site and for good. The only way back is to drop the column and load everything again.
Cause: `revert` in `internal/ledger/replace.go` keeps the head's shape. By reading, so does `drop --load`.
Fix: go back to the earlier shape if no load that stays was converted under the new one; otherwise say that the type stays.

## The fix

After a revert or a drop, the table goes back to the types that it had when its newest remaining load came in (`ledger/narrow.go`). A revert also removes the columns that its load added, and `drop --load` leaves them without a type.
A load that was converted to the wider type, and has not been committed, begins again. One that has been committed keeps the type wide: that is [M2590](M2590.md).

## What it cost

Each change of a table's columns also stores which widenings were allowed before it, so that the dropped files can be loaded again.

## The test

The three tests of `internal/ledger/narrow_test.go`, and the script in `check/bugs`.

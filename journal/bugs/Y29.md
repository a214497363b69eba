# Y29: `revert` leaves the type that the bad file brought

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 17b and 1. A correction from a spreadsheet has `1.23457E+11` for an id, which widens the column to `DOUBLE` (the load says so). After `revert` the old rows are back,
but `'S' || id` is `S123456789012.0`, at every site and for good. The only way back is to drop the column and load everything again.
Cause: `revert` in `internal/ledger/replace.go` keeps the head's shape. By reading, so does `drop --load`.
Fix: go back to the earlier shape if no load that stays was converted under the new one; otherwise say that the type stays.

## What has been done

No fix has been tried yet. `check/bugs/Y29_revert_leaves_the_widened_type.py` still shows it with DuckDB 2.0.1, and is expected to fail.

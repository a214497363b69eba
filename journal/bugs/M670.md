# M670: The drop of column `İl` takes column `il` too

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. Two loads brought one of the two each. Loads match names by Unicode's folding, in which they differ, but a drop goes by lower case, in which they are one. One file with both was already refused.

## The fix

A table gains no column that has another's name in lower case (`Agree` in `ledger/columns.go`). In a table that already has both, the drop is refused.

## What it cost

Such a load must rename its column.

## The test

`TestNoTableGainsAColumnThatTheDropOfAnotherWouldTake` in `internal/ledger`. It failed without the fix. The tester's script now stops at its second load, which is refused. No test makes a table that already has both.

## Attempts to break it

A tester who did not write the fix made a table with both columns before it, and then upgraded. Loads of either column went to the right one, the drop of each was refused, and that of a third worked.
An attached folder whose files have both spellings, which used to be read as one column, failed its job with the new refusal once it gained a file ([M925](M925.md), open).

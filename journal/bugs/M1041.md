# M1041: A file of a marked, attached day is cut in place unseen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs at 571efa79 derived it from their cause.
A file was cut to its first row, under the old marker. A job gave 11 of 31, since any new version with rows was taken for a correction.

## The fix

By [the rule for attached rows](../attached-rows.md), jobs wait until the lost file is accounted for.

## The test

`TestAMarkedDayDoesNotLoseRowsUnseen` in `internal/run/attach`.

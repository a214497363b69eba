# M1040: A marked, attached day loses a file unseen if another arrives

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs at 571efa79 derived it from their cause.
One of a day's two files was deleted, and a late one came. A job gave 101 of 131, since the new file seemed to have come in the lost one's place.

## The fix

By [the rule for attached rows](../attached-rows.md), jobs wait until the lost file is accounted for.

## The test

`TestAMarkedDayDoesNotLoseRowsUnseen` in `internal/run/attach`.

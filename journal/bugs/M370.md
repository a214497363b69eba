# M370: A failed load holds no job if its first date has expired, though its second date keeps it

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. A table kept 30 days. A load of `day=<50 days ago>/billed=<yesterday>` failed, and a job on yesterday's billing finished without it.
Expiry goes by the latest of a partition's dates, but the test of whether anything is still owed to it went by the first. Open loads and missing seals were excused likewise.

## The fix

`Retention.HasExpired` goes by all the dates of a name, against the horizon of the last expiry. The records of failed and open loads may have only the first date, if they are of many partitions or of a folder that has not been searched.
On a table whose partitions have a second date, such a name is never taken for expired (`Table.OwedInVain`).

## What it cost

The table's head has one more time; folders without it are read as before. On a table with two dates, a failure that is known only by its first dates does not lapse with them, and must be repeated or forgone.

## The test

`TestAFailedLoadIsOwedWhileItsSecondDateKeepsIt` in `internal/ledger`, which was seen to fail without the fix, and one more case of `TestWhatBecomesOfAnAwaitedLoad` in `internal/run/driver`.

## Attempts to break it

An independent tester reran the first reproduction on real nodes, and it passed. Failed loads of one and of 400 partitions, whose first dates had expired and whose second had not, both held a job on the second date.
A `forgo` released the job, and a failure whose two dates had both expired held none.

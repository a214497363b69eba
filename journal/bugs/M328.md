# M328: A load's notice that comes after its repeat has succeeded holds jobs for ever

Kind: broken promise
Status: fixed

## How it showed, and its cause

The independent check found it, in seed 9320. A load got no answer from a node that had been paused, and failed. Its repeat succeeded through another node. The table was later dropped and loaded at another site,
and a job on it waited until the run ended, because "site suva gave up a load of its files".

The logs show that the paused node was silent for 17 s, and woke 7 s after the repeat had ended. The first try's announcement then opened, and made a running job start again. The drop came next, and left it open as it does any open load.
Six seconds later it was given up for its loader's silence, and became a failure. So the request must have waited at the paused node. A success made good only the tries that were in the ledger or in an outbox, and this one was in neither. The drop was not needed for the bug.

## The fix

A success leaves a small record: its id, the hash of its arguments, when it began, and up to 16 of the partitions that it found (`ledger/success.go`). An announcement is compared with that as it is recorded, and again as it is given up.
The rule is the one by which the success would have made it good in the usual order. The record outlasts a drop.

The other idea was that a command which began before a drop owes nothing to the new table. That is not safe: a cut-off site gives a later command an old version of the table too, and its failure would be forgotten.

## What it cost

The ledger has the new keys `loaded/<table>/<site>/<slot>`, at most 16 for each table and site. The disk format is still 4, and the protocol has not changed. A success writes one more key in the same transaction, and a notice reads one more. Neither was measured.
The record is bounded like a failure's, and errs the same way: a late notice is owed if the repeat had other arguments, if its partition is not among the 16, or if another success has taken the slot. The job's reason then names the remedy, one more repeat or `braid forgo` ([M723](M723.md)).

## The test

`TestANoticeThatComesAfterItsRepeatHasSucceededOwesNothing` and `TestALateNoticeStillOwesWhatNoRepeatHasMadeGood` in `internal/ledger`. Both were seen to fail without the fix. Seed 9320 was not played again.

## Attempts to break it

Another tester read the fix. In the run under faults in [M590](M590.md), no job stayed held after the repeats. Whether any notice came after its repeat there was not checked.

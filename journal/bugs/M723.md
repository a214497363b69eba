# M723: Jobs can wait for a failed load that has been repeated, where the ledger's bounded records have forgotten it

Kind: broken promise
Status: fixed

## How it showed, and its cause

The engineer who followed up [M328](M328.md) confirmed it in one process. A load's notice waits at a paused node until its repeat has succeeded. The ledger remembers that success only in one of 16 slots, and with 16 of its partitions.
If another command of the site has taken the slot, or the partition is not among those, the late notice leaves a failure, and jobs wait.
By reading, a site's oldest failures also forget their single commands once more than 512 of those, or of their partitions, have been joined ([M461](M461.md), [M722](M722.md)).
No answer is wrong. The job's status names the remedy: one more repeat, or `braid forgo`.

## What was tried

M328 and M722 are the attempts, and cover the usual cases. A request can wait at a paused node for any time, so any bound leaves this case, and without one the ledger would grow with every load.
To take a forgotten command for made good could give a short answer, so the job waits.

## The test

`check/bugs/testdata/internal/ledger/bug_M723_test.go` was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md). No success is remembered, so none is forgotten: a late notice is compared with the table's own lists of files. A loader's failures share one record, which keeps each file. The tests are `TestANoticeThatComesAfterItsRepeatOwesOnlyWhatTheTableLacks` and `TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated`, with 600 commands.
A late notice of a search, or of bytes that were mended before the repeat, still holds jobs until that loader's next run. That is a wait by rule, since nothing shows that the repeat came later.

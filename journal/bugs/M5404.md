# M5404: After a restore, jobs finish without the rows of a failed load that the backup still owed.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a restore from a backup that was taken while a load had failed. "When a load fails, jobs that may read its partitions wait" (docs/loading.md), and "a restore finds every table and output as it was" (docs/backup.md).

Site c has 100 rows of a day, and the load of its other 100 fails. A named job waits for it, and the nightly backup is taken. The load is repeated, and the job gives 200. After the restore the job is open again. It finishes at once with **100**, with no warning, before the operator can reach step 4 and load anything. Its name then gives that answer. It should wait, as it did when the backup was taken, and as it does on c29452b6. It repeated 2 times in 2.

## The cause

Debts now live only in the site's log, which a restore does not roll back. `afterRestore` in ledger/sitelog/epoch.go forgets the load that paid the debt, and leaves the debt paid. The publisher then sees that the restored head's summary differs from the log (`HasNews`), and clears it. Seals have a guard for this case (`head.Events = nil`), and debts have none.

## The fix

Each commit leaves a receipt in the site's log. After a restore the site keeps the loads that continue the restored table, and owes the files of all others ([the design](../logs-and-restores.md)). So the load that paid the debt is either kept or owed.

It costs one more record in each commit's write. After a restore, jobs wait until the site's later files have been loaded again, or forgone.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5404_restore_forgets_a_failed_load_with_its_repeat.py`.

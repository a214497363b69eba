# M5402: Going back after a restore silently loses every load that sites confirmed while the ledger was down.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Lost data. One ordinary fault, beside the loss that needed the restore: the first restore was from too old a copy. "Nodes delete no data for a day after a restore, so within that day you can go back" (docs/backup.md).

Two of three voters lose their ledger. Site c goes on loading, and confirms 3, 4 and 5 in its own log. With `braid restore --own-copy` the table then has 0 to 5. If the operator first restores the last backup, and then goes back to that same own copy, the table has only 0 to 2. No job waits or warns. All loads from the whole outage go that way, and sites load through an outage by design. The rows should be there, or jobs should wait for them. It repeated 2 times in 2.

## The cause

`afterRestore` in ledger/sitelog/epoch.go deletes the unpublished loads from the log at the first restore, and records no debt if that is from a backup. The second restore finds nothing. The log is the only record of those loads, and no copy of it is kept.

## The fix

Each commit leaves a receipt in the site's log. After a restore the site keeps the loads that continue the restored table, and owes the files of all others ([the design](../logs-and-restores.md)).
The receipts and the debts outlast the first restore. The site also keeps more: a load stays if only other loads have been added between the backup and the version that it was judged against.

It costs one more record in each commit's write. After a restore, jobs wait until the site's later files have been loaded again, or forgone.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5402_going_back_after_a_restore_loses_the_outages_loads.py`.

# M5407: After a restore, a job that was waiting for a running load finishes without that load.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a restore from a backup that was taken while a load ran, as a nightly one will be. "A job never finishes while an input site's data is missing" (the brief), and "If jobs still wait for a site's loads, run `braid forgo` there" (docs/backup.md).

Site c has 100 rows of a day, and is loading 6,000,040 more. A named job waits for that load when the backup is taken. Both end well. After the restore the job is open again, and finishes at once with **100**, with no warning. The operator has had no chance to load the files again. On c29452b6 the same job waits. It repeated 2 times in 2.

## The cause

An open load is now only in the site's log, so the backup has no sign of it. After the restore, the log has neither the open load nor its rows, and `afterRestore` (ledger/sitelog/epoch.go) records no debt for a restore from a backup. The fix of M5404 alone would not help, since the ledger's summary has only failed loads.

## The fix

Each commit leaves a receipt in the site's log. After a restore the site keeps the loads that continue the restored table, and owes the files of all others ([the design](../logs-and-restores.md)).

It costs one more record in each commit's write. After a restore, jobs wait until the site's later files have been loaded again, or forgone.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5407_restored_job_no_longer_waits_for_the_load_that_was_running.py`.

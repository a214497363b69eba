# M5401: A load that is redone between two restores counts twice.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: too old a backup was restored, and the operator goes back as docs/backup.md says. "Whatever happened between the two restores is forgotten."

Files 1, 2 and 3 are loaded after a backup. The operator restores that backup and loads the folder again, as step 4 says, and then goes back to `ledger.before-restore-N` with `--own-copy`. The table now has `[0, 1, 1, 2, 2, 3, 3, 9]`, no job warns, and the doctor passes. It should have each row once. It repeated 3 times in 3. By reading, the redone load must still be in the site's log at the second stop. That is so for a minute after it is published, and for as long as any older job on the table is open. It must also be the table's first change since the first restore, which each table's redone load is.

## The cause

`afterRestore` in ledger/sitelog/epoch.go keeps a load if `hasHadVersion(h, load.Judged)`, and `Judged` is the backup's version. The own copy has had that version, but it has also had later loads of the same site, which the redone load was never compared with.

## The fix

The log notes where it last followed a restore. If a later restore brings a table from before that point, the log keeps none of its unpublished loads.
It owes those of their files that the table lacks, and here the table has them all.

After a second restore a site may have to load again what it could have kept.

## The test

`TestALoadThatIsRedoneBetweenTwoRestoresCountsOnce` in internal/ledger, and `check/bugs/M5401_load_between_two_restores_counts_twice.py`.

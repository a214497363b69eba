# M7550: A restore brings back a dropped load without its files, and every job on the table fails.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

A restore of the newest backup. Promise 106: "A restore finds every table and output of the newest backup".

After a backup, a site loads a day, and that day or the whole table is dropped. The files are deleted. If the ledger is lost while the load is still in the site's log, which is for a minute or as long as a job holds it, the restored table has that load. Jobs fail with "every copy of the list of the splits of load-... is gone", also after `braid forgo`, and the hint is to load the bad files again. It repeated 2 times in 2, and a97ca6ca does the same.

## The cause

`keptUpTo` in `internal/ledger/tabledb/restore.go` keeps each load that continues the restored table. It assumes that a load in the log has its files. But `lifeOfLoad.read` in `internal/ledger/fate.go` calls a load dead once it is published and dropped, and the backup does not hold it.

## The fix

A drop pauses each site in reach, so the gate now notes the version of its last pause. A restore from before that keeps no load that was confirmed before it, and owes those files instead.
A drop that has gone on without the site leaves no such note, so a load that it took can still come back without its files. Jobs then fail, and name the load.

After any pause since the backup, such as a later backup's, the last minute's loads must be loaded again.

## The test

`TestARestoreKeepsOnlyTheLoadsThatCannotDoubleAFile` in internal/ledger, and `check/bugs/M7550_restore_keeps_a_dropped_load_without_its_files.py`.

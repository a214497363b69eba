# M2551: A slow backup overwrites a newer one of the same name and says that it is saved, though it holds no files, so a restore loses tables

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A backup was slow to reach its disk. Meanwhile a table was rebuilt, and `braid backup` was run again with the same file name, as the manual's `ledger-$(date +%F).backup` gives it. The second command ended first.
The first then put its older copy in the newer one's place, printed "saved the ledger", and exited with 0. The files that only the older copy names were deleted, and the doctor passed.
After a restore of that file, a query on the table failed: "every copy of part ... is gone". The rebuilt table was lost too, since the only copy that named it had been overwritten.

It showed in every run. The script pauses the first command just before it syncs its file. In the control the two files have different names.

## The promise

Promise 40, and docs/backup.md: the newest backup holds its files, "so a restore finds every table and output as it was then".

## The cause

`Backups.Saved` (ledger/backups.go) drops the records of all backups that began earlier, also those whose clients are still at work. When such a client reports, its record is gone, and `Saved` returns success all the same.
`Client.Backup` (client/upkeep.go) has renamed its file by then.

## The proposed fix

Let `Saved` release only the backups that have themselves been saved, and leave an unfinished one its hold for some hours. Return an error for a record that is gone.
Have the client ask whether its backup still holds before the rename, and take the copy again if it does not.

## The fix

`Saved` fails for a backup whose hold has gone, and the client then takes another copy. It also does so, without renaming, if another command has written the file meanwhile. The script now lets the command go on each time that it stops.

## What it cost

A backup that is overtaken is copied again, up to three times.

## The test

`check/bugs/M2551_slow_backup_overwrites_the_one_that_holds_files.py`, which shows the bug without the fix. `TestABackupThatALaterOneHasOvertakenIsNotSaved` has the ledger's part.

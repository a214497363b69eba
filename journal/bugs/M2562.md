# M2562: After `restore --own-copy`, the doctor takes a backup that failed for the newest, and stops warning that the real one has expired

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

The only saved backup had expired, and the doctor warned of that. A second backup failed, since its node was killed before it sent a byte. After a plain restart the doctor still warned.
After `braid restore --own-copy` it said that "the newest backup ... holds its files until" a date 8 days ahead, though no such file existed.

It showed in every run. The script removes the member's socket to keep the backup between its first two writes, which usually takes a second. The restored copy must be from within ten minutes of that failure, as when one fault ends both the backup and the ledger.

## The promise

Promise 42, and docs/backup.md: the doctor warns "until you take a new backup".

## The cause

`backup.wasRestored` (ledger/backups.go) takes any record that is not `Taken`, and is from before a restore, for that of the restored backup. `Backups.Newest` then reports it.
By reading, that record also holds the files of all loads for 8 days.

## The fix

A restore notes in the ledger's origin whether it took a member's own copy. Such a record counts as saved only if it did not, and the keeper then writes that into the record, so that a second restore does not undo it.
The record still holds its files, until it expires or a new backup is saved. A member's copy may simply be older than the backup's last two writes, and then that backup exists.

## What it cost

One field in `seat.json` and in the members' greetings.

## The test

`TestAnUnfinishedBackupCountsAsSavedOnlyIfItWasRestored`, and `check/bugs/M2562_restore_takes_a_failed_backup_for_the_newest.py`.

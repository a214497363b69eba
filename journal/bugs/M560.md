# M560: A damaged page ends `braid restore` with a stack trace

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester who attacked [M420](M420.md) found it, in one of 151 restores from damaged databases. When etcd opens a database for writing, bbolt walks all its pages on a goroutine of its own, where a panic cannot be caught. The check of the records does not read every page.

## The fix

Etcd is no longer given the file. The restore copies its contents into a new database, where a panic becomes an error, and restores from that (`rebuild` in `voter/backup.go`). So braid now checks a backup's SHA-256 itself.

## What it cost

A restore writes the database once more, and `--own-copy` needs room for that copy.

## The test

`TestARestoreRefusesADamagedPageThatHoldsNoRecord` ended with bbolt's stack trace without the fix. The tester's own file was not tried again. `TestARestoreRefusesABackupThatLacksItsOwnHash` guards the check that moved.

## Attempts to break it

An independent tester ran `braid restore --own-copy` on 331 damaged copies of a real node's database, each with a flipped bit near a page's start, a page of zeros, another page's contents, or its end cut off. 245 were refused with the file unchanged, 86 were restored, and none gave a stack trace; the node was started on 13 of the restored ones, and counted all rows each time.
Backups that were cut short, empty or had a flipped bit were refused. A sound backup, and two restores in a row from a sound copy, gave the right counts.

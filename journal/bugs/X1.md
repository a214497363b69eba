# X1: A restore loses a table that was replaced after the backup

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it on real processes. A table was rebuilt by `CREATE OR REPLACE` after a backup, and a minute later its old parts were deleted.
After a restore the table had neither version, and its queries failed with "every copy is gone". `ledger.Fate` knew nothing of backups.

## The fix

Each backup records which outputs and loads it names, and `Fate` keeps their files until a newer backup is saved, or for 8 days (`ledger/backups.go`, `ledger/fate_hold.go`).
`braid doctor` says when that ends. [The design](../backup-holds.md) has the options.

## What it cost

What was there at the newest backup frees no space until then. A backup by an earlier release has no record and holds nothing, so an upgrade should end with a new one.

## The test

`TestTheNewestBackupHoldsJustTheFilesThatItNames` and its neighbours in `internal/ledger/backups_test.go`, and `TestARestoreFindsTheSegmentsThatWereReplacedSinceItsBackup` in `internal/run/compact`, which has real processes.
The tester's script is in `check/bugs`.

# M31: A restore that fails deletes the ledger's last copy

Kind: lost data
Status: fixed

## How it showed, and its cause

Found by the [audit of deletions](deletions.md). A restore emptied the member's folder before it moved the new one into place, and deleted the new one after any failure. Without a backup, nothing was then left.
A folder that is a mount point can be emptied and not deleted, and so fails in just that way.

## The fix

The old folder is renamed, and deleted only once the new one has its name and that is synced (`ledger/voter/backup.go`). A restore that was cut short between the two can be run again.

## What it cost

Nothing.

## The test

`TestARestoreThatFailsOrIsCutShortLeavesTheLedgersLastCopy`, in `internal/ledger/voter`. It was seen to fail without the fix.

## Attempts to break it

An independent reader went through a stop after each step of `takePlace`, by reading, and ran nothing. After each, the old folder or the new one is whole on the disk.

A second reader ran `restore --own-copy` on a real node three times: with the ledger's folder a mount point, with the second rename failing, and killed between the two renames. The node was then started by mistake, and served no empty ledger.
A fourth restore succeeded, and the table had every row.

# M2276: A node may leave with the last sound copy of a file that only a backup names

Kind: lost data
Status: fixed

## How it showed, and its cause

The engineer who mended [X1](X1.md) found it by reading, in [the audit of deletions](deletions.md). A drain copies every synced file, but a removal read back only those that the present ledger names.
So a held file whose other copies had rotted unseen left with the node. It did not show on real processes, where the scrub reads a small store every 20 seconds. A large one takes two weeks.

## The fix

While a backup holds files, the leaving node lists its owners, and the files of those that are held are read back too (`membership/backup_files.go`).

## What it cost

Such a drain or removal asks the ledger once more about each of the node's owners. A node that is down cannot list them, so its held files are only counted by the lead.

## The test

`TestANodeDoesNotLeaveWithTheLastSoundCopyOfWhatOnlyABackupNames` in `internal/serve/membership`.

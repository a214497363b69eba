# M490: A node whose ledger folder is on another file system never gets a new seat

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester who attacked [M381](M381.md) found it, with one node's ledger folder a symbolic link to another disk. After a third site was removed by force no job finished, and a drain of that site did not end.
That fix keeps a node's database by a hard link, which fails across file systems. The node then held on to its old seat until two sites had every write, but the second of those was the new seat that it was refusing.

## The fix

Where the link fails, the database and its digest are copied, synced and then given their names (`linkOrCopy` in `voter/last_copy.go`).

## What it cost

On such a node, time and room on the data disk for one copy of the database. If there is no room, the node still keeps its old seat's files, and logs that it needs room.
As before M381, the new seat's folder is a plain one on the data disk, in the place of the symbolic link. No document offers such a link.

## The test

`TestALastCopyIsKeptOfALedgerOnAnotherFileSystem` failed without the fix. It is skipped on a machine with no second file system. The tester's run on real nodes was repeated, and was right both after a drain and after a forced removal.

## Attempts to break it

An independent tester read the fix and ran the first tester's case again on real nodes, with a ledger's folder on another file system. After a drain and after a forced removal, the site had left, a job finished and the doctor passed.
A restore from the copied database, and a data disk with no room for it, were not tried.

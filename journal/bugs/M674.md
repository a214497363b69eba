# M674: A restore deletes the newer copy of the node at which it is run

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M733](M733.md) found it. Two of three voters lost their disks, and last night's backup was restored at the third. Its database, the only one with every acknowledged write, was deleted at once.
Only members that heard of a restore from another node kept their copies.

## The fix

`braid restore` keeps the node's database as `ledger.before-restore-N` before it replaces the folder (`keepReplaced` in `voter/last_copy.go`). If it cannot, it changes nothing.

## What it cost

That node's disk also holds one more database for each restore, until an operator deletes it.

## The test

`TestTheNodeThatRestoresAnOldBackupKeepsItsNewerCopy` in `internal/ledger/voter` failed without the fix. The tester's case, with whole nodes, passes with it.

## Attempts to break it

On real processes, another tester restored an old backup twice at one node, started the cluster, and then restored from that node's first kept database as the guide says. The later load and output came back. A disk without room or hard links was not tried.

# M226: A draining site's only node has no copy of the ledger between its vote and its seat as a learner

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M230](M230.md). Etcd cannot make a voter a learner. So where the draining one of two sites has one node, that node's member is removed, deletes its copy, and is added again.
On real nodes, the other site was wiped in between. `braid restore --own-copy` found no database, so nothing named the outputs that the draining site still held.

## The fix

Such a node keeps its old database as `ledger.last` in its data folder until its new member has caught up, and `restore --own-copy` takes that file while it is there (`voter/witness.go`).
The node confirms no write meanwhile, so the file has every output that was reported.

## What it cost

A new file, and room for a second database while the member catches up. If the other site is lost just then, outputs can be fetched only after the restore, and not with `--unconfirmed`.
If several sites are drained at once, only one gets a learner. The others then delete the file ([M280](M280.md)), so the restore must be made at the site with the learner.

## The test

`TestADrainingSitesOnlyNodeCanRestoreTheLedgerBetweenItsSeats` and `TestAMemberConfirmsNoWriteThatARestoreThereWouldMiss`, which failed without the fix. The run on real nodes was repeated, and the output was fetched after the restore.

## Attempts to break it

An independent reader broke it twice on real nodes: the file grew old at a second draining site ([M280](M280.md)), and the same gap was open when three sites became two ([M282](M282.md)). A restore at the site with the learner had every row and output.

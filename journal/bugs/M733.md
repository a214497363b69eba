# M733: A restore from an old copy of the ledger has the newer copies deleted

Kind: lost data
Status: fixed

## How it showed, and its cause

It was a lead from an earlier round, and the engineer who followed it up reproduced it. One of three members was down while a write was acknowledged. `braid restore --own-copy` at that member succeeded, since a stopped node cannot tell how old its copy is.
The other two gave up their seats, and deleted their databases once the restored ledger served. No copy of the write was left, so the operator's mistake could not be undone. A restore from an old backup did the same.

## The fix

A member whose seat a restore has ended keeps its database as `ledger.before-restore-N`, and logs that (`keepOverruled` in `voter/last_copy.go`). Braid never deletes that file. [The guide](../../docs/backup.md) says how to restore from it.
A restore still forgets what its copy lacks, as the guide says.

## What it cost

Each old member's disk holds one more database for each restore, until an operator deletes it. Where no hard link can be made, the member needs room for that copy before it takes a new seat.

## The test

`TestANewerCopyOutlivesARestoreFromAnOldOne` in `internal/ledger/voter` restores from the old copy, and then gets the write back from the kept one. It failed without the fix. It was not run with whole nodes.

## Attempts to break it

On real processes, another tester restored an old backup in a cluster of four sites, and saw each of the four members keep a database. The way back was run only from the restoring node's copy ([M674](M674.md)).

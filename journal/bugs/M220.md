# M220: The check before a member starts refuses a sound member after a crash

Kind: broken promise
Status: fixed

## How it showed, and its cause

The fix of [M172](M172.md) demanded that a member's log had reached its database. But a follower applies an entry that others have committed while it is still saving it. On three real nodes, with one follower's writes
to its log slowed down, `kill -9` of all cost that follower its seat in two tries of three. If another site then stays dark, two sound voters of three have no quorum.

The check also refused a database that was older than its note. A power cut can leave one, since etcd does not sync the rename that puts a snapshot in place, and repeats it at the next start.

## The fix

A member notes only an index that its log and its database both have on disk, and each is compared with that note, not with the other. A database that is older than the log's latest snapshot is left to etcd,
which never starts from it (`voter/applied.go`).

## What it cost

The note is now synced, since the check of the log depends on it: at most ten small writes a second, which no request waits for. Without a note, as at the first start of an older folder, the log is not checked.

## The test

`TestAMemberWhoseDatabaseIsAheadOfItsLogKeepsItsVote` and `TestADatabaseMayBeOlderThanASnapshotInTheLog`. Both failed without the fix.

## Attempts to break it

An independent reader ran `K1_power_cuts.py --seed 7731 --cuts 14 --early` on three sites of one node, where a refused member costs the quorum while a site stays dark. It passed, with 28 cuts, 14 of them during a start.
By reading, etcd syncs the rename that ends a defragmentation, so that cannot take a database back behind its note.

# C8: One flipped bit in one member's database deletes a committed load for the whole cluster

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md: a node with a "corrupt ledger folder … neither votes nor answers from it". A record's checksum covers only its value, so a bit that flips in a *key* passes the scrub. B15 shows the wrong answer that follows. It is also a loss: that member then sees the load's earlier revision, which is still open. Its site's lead gives that load up as idle, and the write guards only the table's version key, so all the sound members apply it. The load leaves the table everywhere, its splits are deleted, and jobs give 200 of 300 rows with exit code 0. It needs one bad bit and a restart.

Cause: ledger/voter/scrub.go:33 and ledger/codec.go:68 check values alone; ledger/interrupted.go:64 guards no record that it deletes. Fix: put the key under the checksum, or compare etcd's hash of keys and values between members before serving. As a second fence, have `bury` guard the revision of the record that it deletes.

Evidence: reproduced 2 of 2 times with C8_one_bit_in_a_voter_loses_a_load.py.

## The fix

Every stored value now ends in the checksum of its key, under the checksum of the whole (`ledger/codec.go`). Each read checks both, and treats a
failure as a member that did not answer. The scrub walks the database's own entries, not etcd's index, so it also finds an earlier revision whose key has
rotted, a deletion whose key has rotted, and an entry whose revision is not that of its place (`voter/scrub.go`). As a second fence, the write that buries an
open load guards that load's record, so the sound members refuse it.

Entries that vanish without a trace, as with a lost page, are found in two ways. Since the last compaction no revision may be missing. And each scrub leaves a digest of all records, which
the next must find again at that revision. If the ledger was compacted past that revision in between, the comparison between members finds them ([M172](M172.md)).

The first version of that walk ended sound members: etcd may repeat entries from a copy of its write buffer, and the walk took them to be out of order.
`TestAScrubPassesEverySoundDatabase` plays random writes, reads and compactions, and showed it.

## What it cost

Four bytes for each record, and a new disk format.

## The test

`TestARottenKeyCostsTheSeat`, `TestAScrubFindsAnEntryThatHasVanished`, `TestARecordUnderAnotherKeyIsNotRead` and `TestAMemberThatHasLostACommitCannotHaveTheLoadDeleted`. Each failed without the fix.

## Attempts to break it

An independent reader looked for false alarms in the scrub, since one would end every member. They went through etcd's write buffer, compaction, defragmentation, snapshots
and restores by reading. They then scrubbed three members without a pause, under random writes, deletions, compactions and defragmentations, through 45 restarts with a snapshot
each and 16,000 revisions. No alarm was raised. A short form is kept as `TestAScrubPassesMembersThatRestartAndAreGivenSnapshotsUnderLoad`, which fails if the scrub minds the order of buffered entries.
A second reader cut off the end of a log and changed a database's place in its log, and neither was noticed: that is [M172](M172.md).

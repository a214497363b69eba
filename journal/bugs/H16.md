# H16: A second restore is silently thrown away if the first was made by a clock that is ahead

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Clocks may be wrong by hours". An operator restores too old a backup on a machine whose clock is three hours ahead, and then restores the right one, as documented, on a node that has no ledger folder.
That command says "restored". But when the other nodes start, the restored node deletes its ledger, and the cluster goes on from the first backup, with the doctor finding nothing. Whatever the second ledger had confirmed meanwhile goes with it. It is rare.
Cause: a ledger's era is the minute of its restore, by the local clock, raised only above the node's own seat file (ledger/voter/backup.go:105). The higher era wins.
Fix: remember the highest era beside the certificates on every node; and let a restored member that meets a higher era stop and say so, not delete itself.
Evidence: reproduced with H16_second_restore_is_ignored.py.

## The fix

Every node remembers the highest era that it has met, beside its certificates, and a restore goes above that. A node may have been down and missed one. If a restored node meets
a higher era that was made without knowledge of its own, it stops, keeps its copy, and says how to choose (`voter/era.go`).

## What it cost

A file `ledger-era` beside the certificates, and two more fields in the list of members.

## The test

`TestTheLatestRestoreCountsWhateverTheClocksSay`, which failed without the fix.

## Attempts to break it

An independent reader restored twice at one node, the first time by a clock half a day ahead, and the second counted. They then restored by a clock ahead at a node that stayed down while a second restore was in use;
when it started, the second node stopped and kept its copy, as it should. Two restores in one minute broke the fix: that is [M175](M175.md).

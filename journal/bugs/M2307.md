# M2307: A disk that was copied just before a crash can pass for current

Kind: lost data
Status: open

## How it showed, and its cause

The review of the documented limits listed it; [M172](M172.md) has the like case of a log that loses its last tenth of a second.
A member raises its mark twice a second, and confirms writes in between. A copy from after its last mark therefore has that mark, and may lack a confirmed write.
The write is lost only if every other voter that has it stays away too.

## What is mended, and what is left

The mark is now also raised before a member starts and after its node is told to stop, and `ledger-mark` is synced. Before, a power cut could leave that file half a minute behind.
So only a copy from the half second before a crash still passes, or from longer before if the disk was too slow to take a mark.

Closing that is possible, but was not built. Each member would have to sync a mark and `ledger-mark` after its log and before each acknowledgement, which makes three syncs in a row of one.
Etcd has no hook there, so the node's proxy would have to hold back Raft's messages, heartbeats included.

## What it cost

Two more syncs a second at each member, on the disk that has its certificates.

## The test

`TestADiskThatWasCopiedJustBeforeAStopIsOld` covers the part that is mended.
`check/bugs/M2307_disk_copied_just_before_a_crash_passes_for_current.py` plays it on real processes.

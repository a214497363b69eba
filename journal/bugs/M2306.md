# M2306: A machine that is put back whole can pass for current

Kind: lost data
Status: a limit

## How it showed, and its cause

The review of the documented limits listed it. A voter's whole machine is restored from a snapshot, with `ledger-mark`, and no voter in reach has heard from it since that snapshot.
It then votes or answers without the writes that it has forgotten.

## Why no fix is possible

Take two histories. In one, the machine loses power at the instant of the snapshot and comes back later. In the other it runs on, confirms a write, and is put back.
Every byte that it can read, and every answer of the voters in reach, is the same in both. So it must act alike in both: serve, or wait.
To wait, it would need all the other voters rather than most, and the ledger could not restart after a power cut that one site does not survive. A lone voter has nobody to wait for.
Only a counter that no snapshot includes can tell the two apart, and `ledger-mark` is that counter where it is kept out of snapshots.

## The test

`check/bugs/M2306_machine_that_is_put_back_whole_passes_for_current.py` plays it on real processes.

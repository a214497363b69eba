# Report of the tester of the fixes to the ledger and certificates

The builds were e857795f, 43149049 and, for the last runs, 1e940d4c. The earlier release was a81cffc7.

## Finds

- M3020, a regression: a cluster whose certificates have lapsed cannot be brought back if its signer has no seat in the ledger.
- M3021: if a late file was loaded at the heir during the drain, the advice for its rewritten folder counts the day twice.
- M3022, a regression: an heir that writes its own folder again is told to drop the retired site's rows.

## What held

Each line is one run.

| Part | What was tried | Result |
|---|---|---|
| The log's position | Three nodes under loads, seed 1, with 31 faults: kills of all nodes, of one, and of all members' processes, SIGTERM and pauses | All 922 confirmed loads counted once, and no disk was taken for old |
| | The same with six nodes, seed 2, and 33 faults | The same, with 802 loads |
| | `K1_power_cuts.py` | It passed |
| | An upgrade from a81cffc7 with read-only certificate folders, then crashes, then writable folders | Warnings, and all voters served |
| | A full disk, with a crash and a start while it was full | All voters served once there was room |
| Restores | A cluster that a81cffc7 had restored was upgraded, and restored from its own copy, from a backup of a81cffc7, and twice from a new one | Each sum was right, and no node stopped |
| | A node that had missed a restore was restored twelve times. Its folder was then deleted as advised, and the cluster was restored again | That node stopped, the load stayed, and it later kept its new seat |
| Backups | Twelve of a 33 MB ledger, four at a time, while a node was killed | All were saved, and a restore accepted each |
| | Three while a site was paused | The first took 4.6 s, and the others 0.2 s |
| Certificates | Six nodes, three of them private, 400 days later. One had another site's token | That one was refused and named by the doctor. The rest were back in 15 s |
| Drains | 2.5 million rows round a dead link, while a third site was cut off and a node of the heir killed | The checksum was the same after the removal |
| Removals | A forced one of a declared site with failed loads, with seals, and as the only declared site | Jobs warned until `braid forgo` |
| | A forced removal of an heir, and a plain removal after a drain | Just the outputs that had read the lost or replaced rows were stale |

A first script for M3022, with two retired sites, failed its own control, since the site that the refusal names varies. The script now has a case that does not.

## Smaller things

- A signer renews itself before a token can be made, so it never deletes a `join-token` that is copied to "each node".

## Leads that there was no time for

- Etcd's `ReadAll` skips entries up to the latest snapshot. So it may return a deposed leader's overwritten tail, if the snapshot is at the log's very end. `positionOfLog` would then take a sound disk for old.
- Each backup checks by itself that there is room for its temporary file, so three at once may fill a member's disk.
- A certificate folder on a disk that is slow or hangs at most voters.
- M2562 and M2941 on real processes, and M2563 with wrong clocks.
- The fix of M2847: `tendPointers` takes any keeper that lacks the notice for one that has delivered it. So a keeper that returns with a new disk may end the wait while the other two are down.
  Two runs settled nothing. The job failed at its deadline for another reason: the table's list of splits was only on the two absent nodes, though the script meant a/4 to have a copy. Try it with the table's rows at another site.

## Last runs

M3020, M3021 and M3022 all showed again at 1e940d4c. With right clocks and a `dark-site` of one minute, a paused site's outputs were copied after 54 to 68 s.

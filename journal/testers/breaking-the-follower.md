# The tester of the follower's redesign

Tried at 7859b060 and, for M7601 to M7603 and the random faults, at 7cbd9a32. The comparison is with a97ca6ca.

## Finds

M7600 and M7601 are new with the redesign. M7602, M7603 and M7604 are in a97ca6ca too. Their fixes were not tried.

## Fixes that were tried

| Bug | How | Result |
|---|---|---|
| M5801 | A backlog of 1,100 files beside a writer; a waiting job beside a file that is passed over; `--through` | M7600, M7602, M7604 |
| M5406 | Restores after a replacement, a drop and no change; a deleted state and an older one | M7601, M7603. The unchanged table and the deleted state held |
| M5000 | Dated names and gzip every 4 s, by renaming and by `copytruncate`, while the follower was killed and paused and nodes were killed | Held: 8,485 and 8,355 lines, each once |
| M5805 | `copytruncate` of a CSV log with a header, across an upgrade | Held |
| M6000 | `sed -i` early and late in a loaded log, then `--replace`, then more lines | Held |

## What else held

- A seal, a backup and the drop of a column or of the table beside a running follower.
- A stopped follower's site is drained and removed, and the follower goes on at the heir with its state.
- The printed `forgo`, run at once after a stop, still holds 75 s later.
- States from a97ca6ca, with logs that were rotated, truncated or compressed during the upgrade.
- Rounds whose lines equal or begin with an earlier round's.

## Leads

- A copy that was held before the upgrade leaves a debt under the old loader's name. Correcting or deleting the copy does not pay it, so it needs `forgo`. a97ca6ca did not pay after a correction either.
- `--replace` from another folder is refused without `--drop-unmatched` if the file was loaded in several parts. a97ca6ca does the same.
- A log under 4 KiB that is copied to a new disk without its state is refused, and holds jobs.
- By reading, `dropIfLoaded` deletes a pending copy after any later replacement of its path, even one that read the file before those lines came.
- Not tried: a new epoch of a site's log; the whole drain of a node beside a follower (the node tried was the only signer); a follower of a97ca6ca that is killed in mid-load and then upgraded.

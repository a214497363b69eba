# The core: waiting, seals, retention and replacement

All of this ran at 66e960da, on real processes that shared four cores. That commit does not fold loads, so folding was not tested.

## Finds

| Id | What happens |
|---|---|
| M2500 | Files that retention skipped give no warning if another site's rows of that day have expired. |
| M2501 | A day whose load failed is answered as empty once retention has passed it. |
| M2502 | One reloaded partition hides that the rest of its day has expired. |
| M2503 | A revert forgets the failed load that its replacement had mended. |
| M2504 | Neither a job nor a seal waits for a `--replace` of the same files with other options. |
| M2505 | A `--replace` of a whole folder is refused, and holds jobs, while a day is about to expire. |
| M2506 | A job starts on a late site's first file if that file's load had failed before. |

Each was seen twice: once while exploring, and once by its script, whose control passed. M2505's script needs one of three tries to come before the next sweep.
M2506's needs one of three small jobs to finish within 5 s. So on a very crowded machine either could miss its bug.

## The recorded check

| Seed | Nodes | Requests | Answers | Faults | Result |
|---|---|---|---|---|---|
| 2501 | 2, 2, 2 | 1,956 | 389 | 22 | No answer was wrong and no data was lost. The judge failed promise 24, since files were left after everything was dropped |
| 2502 | 2, 2, 2 | Not counted | | | It was stopped in its first minute for lack of time, and was not judged |

Seed 2501 had kills, pauses, cuts, resets, killed children, a drain, an old disk, an empty disk and the loss of a site. It had no attached tables.
It took ten backups, and the newest backup holds its files by design. That probably explains the leftover files, but it was not confirmed.

The load script now ends that hold before it counts files. It also has new clients, `debts`, which check that a query has every file whose load had failed before it was sent, as in M2202 and M2205.
Neither change has been through a whole run.

## What held

- A job waited for a failed load, and for a late site. Without a failure, it gave that site its 5 s.
- A job on an expired day that had been loaded failed, also after `retain --forever`.
- A job waited for a replacement whose file had changed.

## The leads

| Lead | Outcome |
|---|---|
| U1, U2 and U5 | The judge reported nothing of the kind in seed 2501. The old seeds were not played again. |
| U8, U19 and U22 | They were not tried. |
| A `--replace` of the same files is not awaited | It is M2504. |

## Leads that there was no time for

- `braid declare --sites`, which docs/late-data.md advises for a site that has stopped, ends `--seal-by` without a word if the table has no seal yet. The help says that a declaration replaces the old one, so it is not filed.
  If the table has a seal, the command is refused with advice to drop partitions, where adding `--seal-by` would do. Each was seen once.
- By reading, the 5 s of quiet are also lost at a change of driver, and for a job that is submitted during the late site's first load.
- By reading, the warning of a dropped day ends once retention passes that day, and leaves no other sign.
- By reading, an error in one table's expiry keeps `Ledger.Expire` from all later tables.
- By reading, expiry deletes the proofs that old commands have ended, so a very late notice could open one again.
- A job that waits may miss that its table was dropped and loaded again at one site, if its driver is paused meanwhile.
- The record still lacks wrong clocks, power cuts, hung disks, read errors and one node's lost routes, and the promises that P.md lists as not covered.

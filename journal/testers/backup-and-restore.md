# Backup and restore at 66e960da, on cut links and with wrong clocks

All clusters were real processes on loopback, with one to four sites. Proxies in front of each node's `wide_address` cut links, by holding back all bytes.
A wrong clock came from `with_clock` in check/bugs/plain.py, which is a copy of the binary with one constant of `time.Now` changed. So no clock jumped while its node ran.

## Finds

The counts are of the scripts' runs. Each script has a control.

| Id | Kind | What goes wrong | Runs that showed it |
|---|---|---|---|
| M2550 | lost data | An abandoned restore by a clock that was ahead replaces the later one | 3 of 3 |
| M2551 | lost data | A slow backup overwrites the newer one that holds the files | 3 of 3 |
| M2554 | lost data | New disks at sites of one node lose a backup's outputs, and the doctor passes | 3 of 3 |
| M2561 | lost data | A clock that is ahead brings M2268 back | 2 of 2 |
| M2553 | wrong answer | A clock that is ahead makes a load skip a day that retention keeps | 2 of 2 |
| M2556 | wrong answer | After a restore, a write to Iceberg is taken for done | 2 of 2 |
| M2552 | security | A backup keeps restricted files outside their region, and nothing says so | 3 of 3 |
| M2560 | crash or hang | A member that defragments during a backup stops until that ends | 3 of 3, but a race |
| M2555 | other promise | A restored output expires again at once | 2 of 2 |
| M2557 | other promise | The doctor's remedy for a full disk frees nothing | 2 of 2 |
| M2558 | other promise | A slow backup keeps the ledger full | 3 of 3 |
| M2559 | other promise | A long backup gives up at its first lost connection | 2 of 2 |
| M2562 | other promise | After a restore, a failed backup passes for the newest | 2 of 2 |
| M2563 | other promise | One wrong clock moves the end of `dark-site` | 2 of 2 |

M2553's script waits for midnight in UTC if it starts in the ten minutes before that.

One more has no script, since its control takes ten minutes. A node whose clock was six hours ahead was killed between a backup's first two writes, as in M2562. A dropped table's files were still there after 740 s, and the doctor passed.
With a right clock they went after 600 s. A new backup freed them. `Backups.begin` stamps the record with the node's own time, so by reading all deletions stop for those six hours. It was run once.

## What held

A case ran once unless a count is given.

- Six random runs (seeds 2550 to 2555) made 3,841 writes, 209 backups and 30 restores, on two and three sites. Seven writes and one backup were not confirmed.
  Five writers inserted, rebuilt, submitted, loaded and replaced, while sites were cut off, nodes were killed, and one clock was 9.6 hours wrong. In most rounds one site was cut off and left running through the restore.
  Each table had all that was confirmed before the backup, nothing that began after it, and no row twice.
- A site that ran through a restore behind a cut link then gave the new rows of tables, outputs, views and macros. A load that had failed there held jobs until its repeat.
- Of two sites, the one with the vote was cut off with eight commands waiting, and the other was restored from its own copy. When the link came back, each command either took effect in the new ledger or failed.
- Loads that were open or interrupted in the backup, and a loader that ran across the restore, held jobs and gave the right counts after a repeat. The interrupted one had nothing to resume.
- `wait`, `sql` and a folder whose jobs a restore forgot all failed. A half-done night, a running total, and a job that had pinned a dropped table all finished rightly after a restore.
- Attached folders that had changed since the backup, and slices that had been dropped, gave right answers or the documented wait. A download did not take a resubmitted job for the forgotten one of its id.
- Held files survived new disks at every node, in sites of two and of four. They survived the drain and removal of two sites' only nodes, also for a backup that 571efa79's client took.
- Restores worked at a private node, a drained site, a site that joined after the backup, and the last site left. Backups of clusters of 99beb76 and 571efa79 were restored with a waiting job.
- A restore by a clock 12 hours ahead was undone by one 12 hours behind, after a drop and a new backup. A restored node that ran alone with its clock 14 hours ahead expired nothing, in one site or three.
- 120 backups with a flipped bit or a cut end (seed 2550) were refused, and changed no file. Of 15 restores, 12 were killed, and each left the old ledger or the new. A restore was refused at a running node, and a backup to a link or a pipe.

## Leads that were tried

| Lead | Result |
|---|---|
| A link that is cut in the middle of a large backup (Z) | Backups of 13 MB, at a node without a member, survived cuts of 3, 12 and 25 s between sites. The last backup was restored, also under cuts. The client's link gave M2558 to M2560 |
| A node that is not stopped for a restore (X) | It held, as above |
| U18, a wiped voter that is slow to catch up | It voted again within 22 s of the link's return, 4 times in 4 |
| A backup by an older client | It restores. But that client never confirms, so the doctor does not show its backup |

Four runs failed in the harness. One wiped the only copy of a loaded table, one used a profile that the restore had forgotten, one read a socket as a file, and one lacked an import.
The first scripts for M2558 and M2560 had other triggers and showed nothing, as their entries say.

## Not tried

- The other leads of U1 to U22, and those of T, which do not concern backups.
- A clock that jumps while its node runs, links that are cut one way, and power cuts.
- The end of the day of grace, and a hold's full 8 days.
- By reading, a restore brings back the old `--backups`, so a hold that was lengthened on the doctor's advice ends at once.
- A backup exited with 0 while the second of two sites was cut off. By reading, a restore at that second site knows nothing of its hold.
- Two restores of the same minute that have each gained followers, and Delta or Iceberg tables that are attached across a restore.

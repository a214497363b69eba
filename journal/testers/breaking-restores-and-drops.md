# The tester of the fixes to logs, restores and drops

It ran real clusters at 1d7f21ff, e57a74e6, 9e71ff1b and 7859b060, and compared with a97ca6ca.

## Finds

| Id | Kind | What | At a97ca6ca |
|---|---|---|---|
| M7550 | other promise | A restore keeps a dropped load whose files are gone, so jobs fail | The same |
| M7551 | other promise | 17 missed drops hold a dark site's sound night. Its script passes at 7859b060 | Passes |
| M7552 | wrong answer | A restore's debts lose `--append` and `--replace`, so a plain or refused load pays them | Not run; it had no such debts |
| M7553 | wrong answer | A forgotten `--replace` of the same bytes leaves no debt | Not run; likewise |
| M7554 | wrong answer | After a restore, jobs run without a stopped site that first loaded after the backup | The same |
| M7555 | lost data | A log that never restarted has no timeline, so a snapshot swallows loads | The same |
| M7556 | other promise | The drop of a long backfill voids a dark site's seal | Passes |
| M7557 | other promise | A load aborts another from the same folder | The same |

## Fixes tried, and what held

- **M5008, M5400** (the proof). A live snapshot was put back at a dark site. It held once the node had restarted; see M7555. No false alarm came of 150 s of kills and pauses on six nodes (656 loads and 47 jobs, all checked), of a drained and a forcibly replaced only node, or of dropped and recreated tables.
- **M5402, M7000** (receipts). Some twenty tables went through a restore. These held: a sealed day's correction, a site's first load, a new table, batches, 200 files in one load, a file loaded twice, tables dropped before the backup, and the own copy after the faults.
- **M5004, M5503, M7051, M7052** (missed drops). These held: loads from before a drop, other days, sealing again, and stated watermarks. Reverts and listings were only read.
- **M5007 and the backlog.** A dark site of two nodes, with one down, confirmed 1,199 loads. On its return a drop, a backup and a replacement each ended within 5 s. The count was not checked, since M7557 refused the seal. No disk was wiped.
- **Inserts side by side.** Eight writers ran for 30 s. All 81 inserts counted once, and inserts that read their table stayed in order. Some updates and reading inserts failed with a clear conflict; that was not compared with a97ca6ca.
- **Upgrade** from a97ca6ca with unpublished loads, a batch, a debt and an earlier restore. All rows stayed, also through the restore of a new backup. An older backup held jobs for the later loads.

## Leads

- A follower's next part may pay a restore's debt by its path, as in M7552.
- Twins against attachments and reverts, heals in parts (M7053), M5006, M5009 and M7400 were not run.
- A fold deletes the files of loads that a job holds in the log. A restore may then keep those, as in M7550.
- The wait for a missed drop begins "has loaded a file ... that another site has loaded too", which misleads.

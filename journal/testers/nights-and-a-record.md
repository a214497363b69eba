# The core: nights, quarantine, retention, seals and attached tables

Everything ran on the unchanged program, as separate processes. Each script has a control, and showed its bug in both of its runs. No find needs a fault of a node or a link.

## Finds, by cause

| Cause | Finds |
|---|---|
| `Partition.Rows` counts rejected lines, and is tested as if it were true rows | M7300 and M7301 (lost data), M7302 |
| The order of nights goes by lists that only one user's deferred jobs have, and a retry is bound anew | M7303, M7304, M7305, M7309, M7315, M7314 |
| The check for a skipped night sees only the dates that a loaded table has now, and only named steps | M7306, M7307, M7308, M7311 |
| A statement that has waited is judged by its edit, and keeps the text that was made at its submission | M7310, M7316 |
| Expiry is judged by partitions' names alone, and its warning is a sentence | M7312, M7313 |

`braid retain` without `--drop-now` also deleted a cut-off site's old rows. That is M7402, which another tester had filed.

## The recorded runs

The script built on an earlier tester's recorded load, and is not kept here. Every day of every site has planned files, so a finished job on some days has just one right answer, which DuckDB computes.
It has three tables, each with quarantine and a copy by key: one that is sealed by day, one with the default wait, and one that is attached, sealed, and rewritten as Spark does. The loaded ones keep six days.
Writers drop and reload days, replace and revert them, and are killed. Readers also ask for days that have not come or are about to expire, and for the rejected lines. A folder keeps a running total and a daily table.

| Sites | Seconds of load | Requests | Faults | Answers checked | Wrong |
|---|---|---|---|---|---|
| a2, b1, c1 | 480 | 1,495 | 32 | 267 | 0 |
| a3, b2, c1, d1 | 780 | 1,932 | 60 | 206 | 0 |

The faults were kills, pauses and stops of nodes, leads, sites and the whole cluster, cuts both ways and one way, and empty, old and corrupt disks.
All 43 queries that failed named a date that had expired. All 82 plans that were sampled said that they reuse a copy or a slice. The checker does not judge how long requests took, and I did not try it on doctored records.

## What else held

- **Narrow listings.** A table of 720 attached files got new and swapped files in old days, while nodes were killed and paused. All 355 jobs on those days were right. I have no proof of how many listings were narrow.
- **A folder's order,** for 17 ways of naming a table, through views, macros, schemas and `WITH`.
- **Running totals** refused a second run of a night through a view, a backfill, three date parameters and after going back. They refused a skipped night on loaded and attached tables.
- **Quarantine's hidden columns** outlived drops of loads and of columns, reverts, and a heal after a drop of a column and an expiry. Jobs that were waiting when the first line was rejected were right.
- **`--duplicates skip`** was right with `--replace`, a heal, and three equal loads at once.
- **Seals** refused five other spellings and layouts of a sealed day. **Partial marks** passed through `UPDATE`, `DELETE`, `MERGE`, views, renames and downloads.
- **SQL tables** kept their rows under a policy of 2 s for outputs and history, and refused drops of the jobs that hold their rows. Waiting statements were right, or failed, when a source's column was widened or dropped.

## Leads

- Seen: `braid declare T --sites ...`, which docs/waiting.md gives as the remedy for a site that has stopped, ends `--seal-by` without a word. The help does say that a declaration replaces the old one. M7404 is like it.
- Seen: after `DROP TABLE`, a backfill that is repeated with its request id exits with 0 and no warning, and the table stays missing or empty.
- Seen: an attached text file that is overwritten by a longer one with only a rejected line loses its rows, and no job waits. It has the cause of M7300.
- Seen: with `--duplicates skip`, an attached copy that a job listed while it was still empty is never skipped. It fails jobs, or counts twice under `--append`. The manual asks that files appear whole.
- Seen: if a night's query fails and the next night's finishes, `--retry` of the first does not run it, since it has lost its name. Its folder's `INSERT` then fails too. M7314 is like it.
- Seen: a waiting `CREATE OR REPLACE TABLE` lands after a later `DELETE` that found no rows. See M7310.
- By reading: a request id, and a running total's nights, are forgotten with the job history, so a repeat after 30 days applies again. The manual names no such limit.
- Not tried: a failing `fsync`, power cuts, folds or a site's drain under these tables, object stores, five sites, and two sites that load one file at once.

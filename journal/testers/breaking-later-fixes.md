# Trying to break the later fixes

All results are from a build of 7b22e310, on real clusters. The test lasted only minutes, so most cases ran once. A first round ran by mistake on an older binary, and was repeated. One lead from it, a copy of an attached log that had grown tenfold, did not show on this build, so M2443 is unused.

## Finds

| Id | Kind | What happens | Runs of its script that showed it |
|---|---|---|---|
| M2440 | lost data | A failed dbt model erases a table that someone else has replaced. | 3 of 3 |
| M2441 | wrong answer | A `DELETE` of other rows ends a partial mark. | 3 of 3 |
| M2442 | other promise | A sound retry is refused under `(store, day)`. | 3 of 3 |
| M2444 | wrong answer | An attached copy over an empty file counts twice. | 3 of 3 |
| M2445 | wrong answer | A retry lands in a table that was dropped and created again. | 2 of 2, after one with a mistake in its SQL |
| M2446 | wrong answer | `MERGE` drops the sign of a zero in a list. | 2 of 2 |

## Provisional pins

Three queries and three inserts waited for a stopped site, while loads failed at another. A failure on the same day held both of its jobs, and the insert had the right rows once the file was mended. Neither one failure nor twenty on another day held any job. The script of M2205 passes.

Not reached: the limit of 16 inquiries, the removal of a site, a change of driver, and the script of M2191.

## --replace and retention

Five replacements that would have lost other nights were refused: two with the same file name in three folders, one file of three, an emptied spool, and an appended `today.csv`. Ten sound ones were right: a whole folder, and three nights each of a table replaced from new folders, in place, and through a moved link. The scripts of M2265, M2267 and M2403 pass.

The script of M2268 broke in its set-up in 4 of 4 runs, with "waited in vain until the node kept the announcement". So that fix is not confirmed.

Not reached: retention, Parquet and Spark reruns, and partitioned tables beyond those scripts. These fixes were tried from the manual, and their code was not read.

## Partial marks

Of nine later statements, one was unsupported. The mark outlasted a `DELETE` of some rows, an `UPDATE`, and an overwrite and a `CREATE OR REPLACE` from the table itself. Three ended it (M2441). After an `UPDATE` that moved all the rows to another partition, a count of the table was marked, but a query for the missing site's rows was not. That has the cause of M2441.

Not reached: compaction, the bound of 32 KB, and Flight's warnings.

## Attached copies

Two kinds of log rotation were accepted, with the right counts. Copies were refused where the original had gained 5 or 900 rows, and where it was unchanged and the copy overwrote another file. A copy over an empty file counted twice (M2444). Two cases waited, saying that the site had lost rows: a copy over a file with other rows, and a file that was cut in two. The second loses no rows, but its message names a remedy, which was not tried.

Not reached: the upgrade from format 3, and S3.

## Retries of writes

A retried insert was rightly refused after eight kinds of later `DELETE`, `UPDATE` and `TRUNCATE`. It was rightly allowed after `DELETE ... WHERE day < current_date - 300`. A folder's `MERGE` kept its nights in order. M2442 and M2445 failed.

Not reached: over 1,024 write sets, time zones in stored filters, and faults during a retry.

## Repeats and Flight

The scripts of P6, M2227, M2230 and M2232 pass. Only M2232 was varied, which gave M2446. Nothing new was tried against repeats or Flight.

## dbt's backups

Another writer's `INSERT` is kept, but a `CREATE OR REPLACE` is lost (M2440).

Not reached: killed runs, hooks, partitions and snapshots. One lead is from reading only: a model's own statement that the catalog does not count as a write could hide another's write, since only the counts are compared.

# Trying to break the fixes to deletions, backups and the order of writes

All trials ran on real processes of 114da1e8. "The older build" is the parent of 1f8b1db9. A case ran once unless a count is given.

## Finds

| Id | Kind | What goes wrong | Runs that showed it | The older build |
|---|---|---|---|---|
| M2403 | lost data | `--replace` through a moved link wipes the earlier folder's rows | 2 of 2 | Is right |
| M2402 | lost data | One night's corrected file, from another folder, wipes the other nights of a table without partitions | 2 of 2 | Has it too |
| M2400 | wrong answer | A retried write lands in a table that a later night has created again, or emptied | 3 of 3 | Cannot judge, since the control is M2229 |
| M2401 | other promise | A sound retry fails after the next night has written other partitions | 2 of 2 | Is right |

The counts include the exploratory runs. The 17 existing scripts of these fixes all say "right": Y22, X2, Y36, Y10, Y37, P3, X8, P4, Z5, X1, Z1, T4, Z9, M2220, M2221, M2229 and M2235.

## Retention (Y22, X2, Y36)

A newest day with only a header moved no horizon. A day that first had a header and then rows did move it, so retention is not held up.
Weeks and fiscal years got only their own script and a reading of the code.

## Replacements (Y10, Y37, M2260, P3)

These held:

- Fourteen kinds of file without rows were each refused as the new version of a file with rows. They were CSV with a BOM, CRLF, blank lines, comments, quotes, gzip or UTF-16, a file of no bytes, JSON arrays, JSON lines and Parquet.
- So were an empty hour of a Spark rerun, a missing plain subfolder, one of two folders that were given by equal relative paths, and a spool's last night corrected in place.
- Sound nights passed, with and without partitions: Spark reruns with fewer files in the same or a new folder, two depots under a new run's folder, and snapshots in dated folders.
- Twenty-five replacements in a row were never taken for a race.

M2402 and M2403 did not hold. The following behave as documented, and alike in the older build, so they are not filed:

- Parquet files in a partition's folder are taken for Spark's. `h1-fixed.parquet`, alone in the old folder, replaced `h0`, `h1` and `h2`, which came from three loads, and left 101 rows of 300. Old files from several loads would be a cheap sign that this is no Spark rerun.
- A new export whose names have a new time stamp, and in which two of three files have no rows, left 101 rows of 300. It is refused only for CSV in which some file resembles an old one. This is Y37 with new names.
- A spool of two appended `part-` files gave way to a rerun of only the second, once that had two files.
- A sound rerun with fewer Parquet files of the same names, such as `data_0.parquet`, needs `--drop-unmatched`.

## Drops and advice (X8, P4, Z5)

A drop of one partition of a replaced load, and then a revert, brought back only the other partition. The dropped day then has neither old nor new rows. The revert does not say so, but a query warns.
X8 and Z5 got only their own scripts and a reading of the code.

## Backups and the second site (X1, Z1, T4, Z9)

Nothing broke.

- After a backup came an update, a replacement, drops of a loaded table, a SQL table and an output, the end of the jobs' history, and a kill of all nodes. A restore at another site gave all three exactly.
  In a first run one read said "job not found" of its own finished job. The restored policy then kept history for three seconds. With the default it passed.
- Held files survived a `TRUNCATE` and retention, were copied when their node was drained and removed, and were read after a restore. So were those of a site that was drained after the backup. Neither drain was held up.
- On two sites and on three, twelve backups were taken under four writers, which made 199 and 222 writes without a failure. A further backup failed on a full disk. After a restore of the last saved one, seven of eight tables answered with consistent rows.
  The query of the eighth still waited after 40 s, for a load that the backup shows as open. That load was not repeated, so this table is unchecked.
- Eighteen backups, six at a time through two sites, all succeeded. So did one with the second site down.
- A new backup freed all held files within nine seconds. Drops also freed their files after the second site was drained, and after it was removed.

## The order of writes (M2220, M2221, M2229, M2235)

- Retries of a plain `INSERT`, of an overwrite of one daily partition, and of an overwrite and then an insert succeeded after a later night.
- Retries were rightly refused for an insert after a `TRUNCATE`, for a `MERGE` and a `DELETE` that would change a later row, and for an overwrite of a partition that a later night had written.
- Partitions of five timestamp types, with infinities, NULL and an instant before 1970, kept their names through writes in three time zones.

M2400 and M2401 did not hold.

## Leads that were not tried

- Weeks in columns of other names, such as `year=2026/kw=53`, get no six days.
- A retried write after another table, which was created earlier, has been renamed into its target's place.
- A file that is added to a folder for a retry has a greater `Seq` than those that follow it, and may fail them.
- Writes that are open across an upgrade from disk format 8, and tables with over 1,024 statements.
- A node that is killed between a backup's first two writes, the expiry of a hold, and a backup on a full ledger disk.

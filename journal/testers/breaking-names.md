# The test of the fixes to names and clients

It covers b8b983a9, 4597b0ed, 7740f656, 4191c263, 22c3ae1f, 91c3fece and 9f53d961, as built at 25f2487d. All runs used real nodes on loopback, with no random input.

## Finds

| Id | Kind | A regression? | What goes wrong |
|---|---|---|---|
| M2724 | lost data | Yes, b8b983a9 | An upgrade drops the output of `Report` if a later job is named `report` |
| M2720 | wrong answer | Yes, 4191c263 | `a * b::numeric / c` multiplies in doubles |
| M2721 | wrong answer | Yes, 4191c263 | `round(x::numeric, n)` rounds the binary error of a REAL |
| M2722 | wrong answer | Yes, 4191c263; it was an error | Array literals round fractions to integers and ignore PM |
| M2723 | lost data | A gap in the fix of M2550, and now silent | Two runs of `braid restore` at a node that was down replace the serving ledger |
| M2725 | wrong answer | No, a gap in the fix of M2441 | The same overwrite from a changed view or staging table ends a partial mark |
| M2726 | lost data | No | `RESET braid.resend_id` makes a new write pass for a repeat |

Each script showed its bug in 3 of 3 runs. The values given for Postgres were not checked on a server; plain DuckDB and 66e960da agree with those of M2720 and M2721 that were tried on them.
The script of M2724 needs an older release in `$OLD_BRAID`, which CI does not set.

## Documented changes that may surprise

- A `--param` with an offset is now refused also where it gave the right rows: beside a `TIMESTAMPTZ` column, and as `$v::DATE`. A night that passes `date -Iseconds` stops after the upgrade. The changelog does not say so.
- A site that has been loading `öl` into the table `Öl` is refused after the upgrade, and jobs on that table then wait.
- `PARTITION (day = ..., region)` counts as naming no partition. So deleting the day and inserting it whole leaves the partial mark, as it does after a plain `INSERT` and after `DELETE ... WHERE true`. 66e960da ended those marks. The sentence on `DELETE` in docs/segments.md promises more.

## What held

- Folders of 571efa79 and 66e960da were upgraded with a night waiting, and with names in mixed case. The running total, the staging table and the growing table were right over three nights.
- In 5 cases a night waited beside a grant or a second night, and none was refused. 8 more used statements that braid does not support.
- Of 19 sequences of partial writes and repairs, only the two of M2725 lost a mark too soon. Two were refused as unsupported.
- 10 waiting jobs had a restricted input that gained a column. No restricted value could be read at another site.
- Resends applied once with `executemany`, with `set_config` and after errors. 13 binary `COPY` statements showed no new refusal. Texts that look like times stayed whole.
- 24 backups, up to 7 at once and also to one path, all succeeded. Three restores in a row worked. The remedy that a rival restore's node prints worked, also after a restart of all nodes.
- The doctor gave no false warning in 7 checks after a backup, drops and overwrites.
- Loads with retention and `--replace` behaved as before on one and two sites, also just after a restart.
- A waiting `CREATE TABLE` failed when a load or a job took its name. `braid cancel` told a job from a folder.
- In 6 clusters of one or two sites, one clock was 14 hours ahead or half an hour behind. Late files of the oldest kept day were loaded, and no replacement was refused.
- After the code 58000 from a paused quorum, 3 ways of resending each applied once.
- When the history passed for 7 jobs under 3 names in mixed case, no name came to mean an older job.
- Nine of these commits' own reproductions passed.

Several first runs failed in their set-up, on flags that 571efa79 lacks and on guards against repeated rows, and were mended. The script of M2723 gives no verdict on 66e960da, where a node stops that it does not expect to.

## Leads left open

- The literal in `ts = '2027-01-04 08:00:00 PM'` loses its PM, as does a parameter with a space after the PM. psycopg2 writes string parameters as such literals.
- `$1::interval` with the string `-1 days +02:00:00` still fails.
- By reading, dropping the newest output of a mixed-case name after an upgrade gives the name's record back to the last output from before it.
- `braid jobs --stale` lists every past night's `INSERT ... FROM stage`.
- After the code 58000, a different write with no new `SET` takes the id of the unknown one. The `braid status` that the error named then shows that other statement.
- Not tried: `--replace` at a node that is unsure of the time and slow to reach a voter, and new cases of Iceberg versions after a restore.

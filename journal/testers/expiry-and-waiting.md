# The core: loads, waiting, seals, retention, slices and names

All of this ran at dfaaaf3e, on real processes that shared three cores.

## Finds

None takes a fault. Each showed while exploring, and in both runs of its script, whose control passed. The proposed fixes were not tried.

| Id | What happens |
|---|---|
| M3220 | A kept day that every site has skipped reads as empty, once the days before it have expired. |
| M3221 | A missing region or hour stops holding jobs once the days that had it have expired, also under seals. |
| M3222 | Jobs wait for weekends in a table of working days that keeps less than two weeks. |
| M3223 | A job on a day that a site never delivered finishes unwarned, once retention has passed that day. |
| M3224 | A failed load of unknown partitions holds jobs on sealed days, even after `seal --despite-failure`. |
| M3225 | A quiet site's nightly load of its growing folder is refused once all its days have expired. |

M3220, M3221 and M3223 are wrong answers. The first four have one root: waiting is judged by the partitions that the table has now, and expiry takes that evidence away.

## The recorded check

The clients and the checker were new, on the earlier record's lab. Each site had a writer for each of three tables. On one table it added, replaced, reverted, dropped and reloaded days, moved its folder under `--skip-loaded`, and mended or forwent failed loads.
On the other two it delivered night after night under retention, with seals on one. A quarter of the loads, seals, reverts and submissions were killed early if still running, and repeated. Named jobs recurred, some were cancelled and retried, and others read their names.

The checker works out each output again in DuckDB. It requires each site's files to be a state that the site had during the job, and no state that a failed load or a drop should have held. It also checks nights, expiry, names and, from seed 4 on, staleness.
It caught a file that was taken out of an answer, in each of the three tables.

| Seed | Nodes | Requests | Finished jobs | Read slices | Faults |
|---|---|---|---|---|---|
| 1 | 3, 1, 1 | 464 | 45 | Not counted | 9 |
| 2 | 3, 2, 1 | 839 | 78 | Not counted | 19 |
| 3 | 3, 1, 1 | About 770 | About 68 | 21 | 23 |
| 4 | 3, 3 | 1,164 | 136 | 92 | 23 |
| 5 | 3, 2, 2 | 1,310 | 102 | 62 | 30 |
| 6 | 3, 3, 1 | 1,384 | 105 | 76 | 24 |

The faults were kills and pauses of nodes and sites, kills of all sites, cuts in one direction and in both, and empty and old disks. That they landed goes by the lab's word.
**No promise was broken.** Every job ended, and jobs failed only for expired dates.

The checker was changed once after a report. In seed 5, `status` stopped calling an output stale about a minute after a later job had taken its name. Only kept outputs are judged for that, so the checker now leaves those out.

## What held

About 60 short stories were played without faults. These parts held:

- `forgo` and seals of one day left other days' debts. A debt outlived a replacement, a drop, another site's `forgo` and a change of declaration.
- Replaced files stayed out through three replacements, a revert, and the expiry of a part of their load.
- A waiting job failed or warned when its loaded dates expired. A job that waited for another's output noticed a failed load, an expiry and a replacement meanwhile.
- Partial and stale marks passed to readers. Repeats of a running total's nights changed nothing after expiry.

940 answers of ten recurring queries equalled DuckDB's while rows, a view, a macro and a column's type changed. Only about 40 are known to have read slices, and none of those had a join to a small table, so this says little about slices.

## Leads

- M3047 also reaches an emptied spool, as an earlier report guessed. One late file with a new name passed for an expired day's one file, and a job on its values gave 0 with no warning. It was seen once.
- After the drop of a replacing load, a nightly `--skip-loaded` brings back the file that it had replaced. The load says so, but calls it a file of the dropped load. It was seen once.
- After a column was widened from `BIGINT` to `DOUBLE`, a job was warned of expired rows that its filter on that column excludes. It was seen once.
- A site can seal a day whose files were passed over. If the policy is ended before the next sweep, that seal stays, and the load of the growing folder is refused. It was seen once.
- A failed load of a mistyped folder, `day=2027-01-09x`, holds jobs on other, sealed days. It is probably M3224.
- By reading, a table that keeps under three nights never counts as loaded night by night, so jobs without an upper bound do not wait for yesterday. Showing that takes real nights.

## Not tried

Wrong clocks, power cuts, full or hung disks, read errors, the lab's crash points, drains and heirs, heals, attached tables, tables with two dates, and `--allow-partial` under faults. There was no recorded run without faults, and `check/run.py` was not played.

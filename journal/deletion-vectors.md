# Deletion vectors

**Conclusion.** A MERGE of 100 rows into a million sends 0.05 MB, where it sent 29 to 53. One of 1% sends two to five times its rows' bytes, for a target of three.
A table of 4 to 57 MB that has had a dozen such nights takes twice the CPU to scan, for a target of 1.3. Both misses seem to come from small files.

## The problem

A statement wrote every row of each partition that it touched, and a model of dbt has no partitions by default. Rows had no ids, so a MERGE found them by value, in about seven stages.
In `warehouse` it [ended the night](warehouse-where-the-time-goes.md), and sent 33 MB.

## A row's number

A statement reads `braid_row`: the file's place in the pinned version, and the row's place in the file. The planner gives that column only to the reading that the rewrite names, so `USING t` and `t::VARCHAR` see the table as it is.
A number holds only while the file does. So a compaction gives way to an open statement that has pinned one of its files. Carrying a vector across a compaction would need a map from old places to new ones, and was not built.

## Where the vectors are kept

Only the last was built. The others' figures are estimates.

| Option | Why not, or why |
|---|---|
| In the ledger | Up to 0.3 bytes for each row of the table, at every member. Ten billion rows would take 3 GB |
| A file of bitmaps beside the output | The driver would gather all of them, and repairs, drains and backups would need one more kind of file |
| One growing bitmap for each segment | Each night would send the earlier nights' bits again |
| **A column of the statement's own parts,** and the ledger for up to 4 KB | Nothing new is stored, copied or confirmed. A holder turns the column into Roaring bitmaps, and leads cache those |

The price is that an output stays while its vector is needed, even if its own rows have gone.

The kernel tests each row against a plain bitset, through the function that Bloom filters use. A grouping of two million rows took 288 ms with an eighth of them dead, and 282 ms without a mask (one thread, the best of three).

## A MERGE in one stage

The matched and the inserted rows come from one left join. A window by the join's key and the row's number finds a row that is matched twice. The planner knows that `coalesce(right, left)` is that join's key, so the window needs no stage.
A clause for rows that the source lacks has an anti join of its own, in the same stage. A full join would do for all three, but no Bloom filter can spare it the table's rows.

| Step, on a million rows and three sites, by `bench/changes.py` | MERGE of 1% into a divided table, MB | Into a plain one, MB |
|---|---|---|
| The first version | 3.45 | 7.02 |
| `braid_row` is no longer taken for a tag of the site, which had ruled out reading at the homes; and 32 KB are worth a stage, in place of 2 MB | 0.38 | 7.01 |
| The statistics of a few changed rows no longer stand for the table's (another seed) | 0.48 | 0.48 |

I first took the plain table's 7 MB for a threshold that was too high. But its first rows had no statistics, so the planner believed that the key had 86 values.

In `warehouse --form small --mode copies --seed 6801` the MERGE had one stage and sent 2 MB, and all 114 outputs were right. Two runs of other seeds before the change had 6 and 9 MB. There is no matched pair, and the cores were too crowded for times.

## Compaction at both homes

A compaction is still a job. It sorts by the column that divides its input, so the input is [a copy of itself](chains.md), and the second site rebuilds the part from an empty difference. An output that no column divides is a copy of itself by `braid_row`.
At first the second copies crossed whole, 2.9 MB of 3.7, because fast links are not worth packing for. A compaction now always packs, and its test allows a tenth of the table's bytes.
Outputs under 128 KB are not read at their homes. So a table of 4.4 MB, whose nights were that small, sent 1.1 MB for each compaction.

## What was missed

| Divided table, 1% a night, 2 ms between sites | Night | MERGE, MB | Target | A scan's CPU over a fresh copy's |
|---|---|---|---|---|
| 4.4 MB | 10 | 0.151 | 0.23 | 1.5 |
| 4.4 MB | 100 | 0.147 | 0.23 | 1.8 |
| 29 MB | 12 | 1.50 | 0.96 | 2.0 |
| 57 MB | 14 | 1.85 | 1.80 | 1.8 |

These are single runs, under a load average above 100. The runs of 4.4 and 57 MB drew their nights' keys by a hash that may repeat keys between nights. **Night 400 was not reached.** A model of 400 nights shows only that the outputs stay under 20, and the dead rows under a fifth.

The MERGE into 29 MB wrote 32 parts of 13 kB, since it cuts wherever the table's homes change. Its files took 0.66 MB of the links, and all else took 0.2 to 0.4 MB. After twelve nights a scan opens 400 files.
The mask itself costs 2%, so I take those files for the cause of the slow scan, but did not profile it. On links that are too fast for packing, second copies also leave the homes, so later nights shuffle those rows, and a compaction may send them.

Preferring a Bloom filter even for a divided table took that MERGE from 1.50 to 1.32 MB, in one pair of runs. It is not in this tree.
What to try next: keep second copies at the homes whatever the link, give a table longer runs at one pair of homes, and merge a pair's small files by their count.

## A table that is always being changed

Such a table was never compacted. A compaction began at a random moment, took up to 512 MB, and waited twice as long after each race that it lost.

| Option | Why, or why not |
|---|---|
| Carry later vectors over to the new files | It is the only way that needs no pause. But every reader would need a second kind of mask, by a stored row number. Not built |
| Have statements wait for a compaction that has lost twice | It breaks the promise that none does, and adds a way to wait |
| **Fit it between two statements** | Chosen. It begins as a statement ends, takes half as many files after each lost race, and goes on without a new wait once one has finished (`compact/progress.go`) |

One trial updated a twentieth of 390,000 rows again and again, with pauses of 2.5 s, on three sites and crowded cores. Compactions of 13, 6 and 3 files gave way, and then four of the five that took one file finished. The table was right.
The trial ended before they had caught up, and the old rule was not run beside it. In another, with pauses of 1.2 s and the table in one file of 400,000 rows, the only compaction gave way.
**So a table without a long enough pause is still not compacted,** and night 400 has still not been measured.

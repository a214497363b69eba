# Loading again

**Conclusion.** A file is skipped only if the site has its path and its bytes. If it resembles a loaded file in any other way, the load is refused and the user picks
the meaning. Healing and replacing are ordinary loads whose one write also ends the old partitions. Replaced files leave tombstones, and dropped columns are masked by version.
[docs/reloading.md](../docs/reloading.md) has the behaviour. Figures are single runs on four cores of a machine that others were loading heavily (load average 35 to 90 on 32 cores).

**Problem.** [The first design](loading.md) knew a file by path and bytes, and called a moved or grown file's double count "something that the user did and can see".
It was not seen: the exit code was 0. Worse, braid's own advice caused it. After a site lost its disks, loading from the same path did nothing, loading a restored copy doubled the rows,
and the doctor's remedy dropped the partition at every site.

## Telling files apart

No identity is right by itself: equal bytes may be two sensors, and one path may be two nights. So the choice was only what counts as a reason for doubt.

| Reason for doubt | Finds | Kept |
|---|---|---|
| Equal bytes, after decompression | moved, restored, recompressed, a renamed folder, the wrong site | yes, except in files without rows |
| The same path | corrected or grown in place | yes |
| The old file is a prefix of the new | rotated and grown | no. It needs a second pass with each candidate's length, and misses corrections and a copy that is shorter |
| Half of the rows in common, by a bottom-8 MinHash of lines and the first row | those, and corrected, sorted or given other line ends | yes, within a partition. Across partitions it would refuse every daily snapshot |
| The same name | a file in another folder with every row corrected | yes, within a partition. Without partitions it would refuse every `2027-01-05/scans.csv` |
| The time of modification | a reused name with equal bytes | no. A restore changes it |

These were argued, not raced. Sampling lines halved the speed of the first pass, from 1,557 to 753 MB/s a core, and compressed files must now be decoded in it.

At first (d39908f) Parquet was not sampled, and its footer was parsed only to see whether it was empty. But Spark names each run's files anew, so a day that was written again with one
row corrected counted twice. Hashes of column chunks would be nearly free, but are equal for any two files with a few constant columns. So DuckDB now gives the first 2,048 rows, and they are
sampled as lines. A Parquet file of a million rows takes 24 ms in all, and the same rows as CSV 74 ms (`go test ./internal/run/load -bench Identify`, at a load average of 90).
A file costs the ledger 117 bytes where it cost a 12-byte id. That is of the order of its split's entry, and must leave the ledger when those do.

## What a load is compared with

`go test ./internal/ledger -bench Ninetieth -benchtime 1x` begins a load of 20,000 files, after as many on each earlier night, at a node with cold caches.

| Compared with | Night 10 | Night 90 | Misses |
|---|---|---|---|
| its own partitions at its site, as before | 0.07 s | not run | any renamed folder or wrong site |
| every load (the last row with no limit on `budget`) | not run | 43 s | nothing |
| **its own partitions, loads whose 32 lowest hashes match, and the newest 100,000 files** | 1.9 s | 2.0 s | a few files out of a large, old load, in another partition |

A key in the ledger for each file would be exact and quick, but is 150 million keys after 90 nights. A Bloom filter in each load's record fails differently: every job reads those records, and with
250,000 files offered, even one false hit in 100,000 has nearly every load read. The commit compares only with loads that were committed since the beginning.
A table without partitions is still compared with all of its site's history, since a repeat of any old file must be recognised.

## Healing

| Option | Why not, or why |
|---|---|
| Convert again, and put the splits back under their hashes | Batches depend on the number of nodes, types on the table's at the time, and bytes on DuckDB's version |
| Rewrite the old load's list of splits | A running job's pin would change under it |
| **A new load, swapped for the lost partitions in one write** | Pins, signatures and rule 6 need nothing new. A node that was only down costs a conversion and no more |

The unit is one partition of one load, because splits do not say which files they came from. The commit checks that the number of rows is the same. A load that both heals and adds is two writes, the healing
first: it changes no row, so the load is still all or nothing, and each load's rows keep one age, which masking a column needs.

The lead's list of holders is not enough to find a loss, since files that were deleted or corrupted under a running node stay on it until something reads them. So nodes read the
splits in question, for up to 5 s.

## Replacing, and the way back

Old rows stay because their partition has a mark, and a write removes the mark after a day. Comparing a time in `Fate` would have been less code, but two clocks could then call the same
rows dead and revertible. A revert lists the partition a second time in the old load's record, so no split changes its owner and nothing is signed again.

**A wrong guess:** that a replaced file needs no memory, because it would resemble its replacement. It need not: the replacement may lack it altogether, and the old file still lies where the
nightly load looks. It would have been loaded again, in silence, on the next night. So a replacement now keeps a tombstone for each file that it took out.

**Another:** that `--replace day=1/a.csv` is clear enough, if it prints how many files went. It reads as replacing one file, and removes `b.csv`'s rows. It is now refused while `b.csv` lies beside it.

## Dropping a column

Rewriting the splits would copy the table. Refusing the name for ever would stop the nightly load whose files still have it. Giving each column a stored name of its own would not work for attached Parquet.
So the table records the drop's version, and a map reads the column as NULL from older loads. The mask is part of a shared map's recipe, and the column's statistics are withheld, or a filter would be settled by the old values.

## What an independent hunt found

Someone who had not seen the code tried ordinary mistakes on the first version.

| Mistake | Now |
|---|---|
| `month=01` replaces `month=1`, so nothing is replaced | a second spelling is refused |
| A writer overwrites a folder under new names | refused if a loaded file has gone, and was Parquet in a partition's folder or named `part-`. The first fix took any file in a partition's folder, and refused an hourly spool of CSV from its second hour |
| The nightly load adds a reverted file again | a revert commits a load without rows, which holds tombstones. Putting them in the table's record would have every job read them |
| `--null NA --replace` leaves the column as text | refused, with `drop --column` as the remedy. Changing the type in the same write would leave no way to revert |
| A lookup table is replaced at another site | rows are compared across sites, given the same path or a replacement that finds nothing |
| `--append`, given for `today.csv`, also adds its rotated copy | that copy is recognised |
| `--replace` with only the corrected file, from another folder | still replaces the partition, since that is its meaning and cannot be told from a file that is meant to go; it counts the files that nothing resembles. Refused where it would wipe out a whole load of a table without partitions |
| A script that always passes `--append` adds a restored copy of lost files | refused. Healing instead would skip a new and equal file while some nodes are down |
| A replacement is healed, and then cannot be reverted | it is healed in a write of its own, by a load that stands for it |
| A partition is dropped while a load that passed over its files runs | the load begins again. It counts the earlier rows beside its own, since the dropped load's record may be gone by then |
| A load ends while a replacement of its partition runs | the replacement fails |
| A seal arrives while a load of its partition is open | the seal waits. That held it up behind a killed load whose rerun had one file more, so a commit now notes the open loads whose paths it covers |
| A job waits for ever for a load at a removed site (found under faults) | my own regression: so that a draining site could heal, it opened every load and then gave up the others, and one was left open. It now decides first, and no job waits for a removed site's load |
| The same rows with another column, under a new path | refused if the first row, less one column or its last few, is a loaded file's first row |
| A load that was dropped as a mistake comes back with the nightly load | both the drop and that load say so. A refusal would also stop the way to correct one load, which is to drop it and load its folder again |

## Found on the way

Reading the drain showed that the heir asked for all of a load's splits, while only those of its remaining partitions were sent. A site with a partly dropped load could not hand it over:
without the fix, `TestADrainMovesOrGivesUpOnlyItsOwnSitesRows` had not ended after a minute.

Writing the test for a full disk's remedy showed that "drop partitions" is not enough. The job that waits for room has pinned the whole table, so by rule 6 the dropped splits stay
until it ends. The advice now includes `braid retry`, which pins again. Keeping only the partitions that a pin's filters select would be better, and belongs with the redesign of split lists.

## Two limits that stay

**A dropped load returns with its folder.** Refusing that was weighed again. The command that brings a mistake back is the very one that braid's own errors advise after a drop, with the same files, so nothing can tell the two apart.
A refusal would fail a nightly load, and hold that night's jobs, each time that an operator had followed this advice. The table then has each of the folder's files once, which is what the command asks for. The drop and the load both say what will happen.

**A plain CSV file that is cut inside its last value** is a valid file, since the last line break is optional and many writers leave it out. It cannot be refused. A load now names a file that lacks one.

# Tables as logs of segments

## The problem

A table that was made in SQL was exactly one job's output. To add a day, a user replaced the table by its union with that day. For a month's table
that sent 24 to 32 times the day's bytes, and more every night. The target was 1.3 times the bytes of the day's query alone, on night 10 and on night 400.

Of the options below, only the chosen ones and the first rule for compaction were built. The others were ruled out on paper, and their figures are estimates.

## Where the list is kept

| Option | A write costs | Verdict |
|---|---|---|
| In the table's definition | The whole list: about 1 MB after ten years, to every member | It also changes the record that every submission guards, so inserts would not commute |
| A tree of pages, as Iceberg has | The root and one page: some 20 KB | More than a small day's query sends |
| A record for each partition, or each job, that an overwrite amends | One write for each record that it ends | An overwrite of many years would meet etcd's limits |
| **A log, with one commit for each statement** | Its own files and the names that it replaces; a blob if that is over 32 KB | Chosen |

The log also gives the check for conflicts: the commits since the pin are exactly what has changed, including partitions that have appeared.
A statement has read a partition if a filter of one of its scans may pass the partition's name. So a statement that found no rows of a day still fails if that day comes.

Each node keeps the log, and replays it in memory after a change. That part does grow with the table. An overwrite and a pin of one day took 2.2 ms with 10 commits and
11.7 ms with 3,650, on one member and in one run. They read no more bytes (`go test ./internal/ledger -run NeitherAWriteNor -nights 3650 -v`).

The first idea was to keep a job's output for as long as its commit. But a commit that has no rows left may still hide rows of an older and larger output, and its own
files would then have stayed for years. So dropping an output strips its commit to the names, and that record goes once it hides nothing.

## One statement, many partitions

A group has one part, and the rules rest on that. Three ways were weighed:

- **Shuffle by partition.** That is a second exchange of all rows, which alone would miss the target.
- **Several files for each group.** That changes labels, packing, confirmation and repair. A query grouped by customer would write groups times days tiny files.
- **Leave parts as they are, and mask the rows that have been replaced.** Chosen. A statement's job is its query's job, so it sends the same bytes.

The marker rows of DELETE, UPDATE and MERGE are masked in the same way, so packing did not change at all.

The driver learns a part's partitions and bounds from a node that holds it, just before it publishes. Taking them in the reduce would save a round trip or two, but they
would then pass through labels, reports and the restart log. Writes took 0.14 to 0.24 s longer than their queries in the runs below. We did not separate that from their extra planning.

A table of 3,650 days and a million rows, whose 22 files each had nearly every day, sent 18.6 MB where the same without partitions sent 16.1 MB. Sorting it in the background then sent 22 MB.

## Pruning before the pin

Loaded tables are pruned by each site. For segments the pin must also say which of two sites reads each file, and that takes the writing job's record. Pruning first means
that a query of one day reads one record, and waits for no other site. It costs one more plan, without statistics. The pin is runs of places in the version's list, so that of a full scan is small.

Sites prune again for each scan, but only by the partition's columns. A residency rule may take other bounds out of the log while a job runs, and two leads of one site would then divide their share differently.

## Compaction

The first rule merged any 32 outputs of under 8 MB. We guessed that this was cheap. On 389 days of about 1 MB each, the links carried 444 MB during the inserts, where the inserts alone take 374 MB.
Another 127 MB went in the next 75 s, and compaction was still running during the measurements, in which even the query alone seemed to send 7 MB. No query of one day could gain from any of it.

So an output that has its partitions nearly to itself is merged only below 128 KB. The cost is in full scans, which read more files, and in one kept job for each day.
A digest of all 76 million rows took 4.0 s in the first run and 10.5 s in the second. The machine's load differed between them, so that is only a hint.

In a model of 3,650 uneven inserts to one partition, each row is written again 2.5 times if inserts have 1 KB, 1.8 times at 30 KB, and once at 1 MB. They leave 20, 24 and 127 outputs.

A compaction replaces segments by their ids and never by partition, so an insert does not disturb it. A later overwrite ends the compacted rows by their partition's name, so it need not know of the compaction.

Files are freed by job, since owners, audits and repairs go by job. Freeing single parts would avoid rewriting the rest of a large sorted output whose oldest days are deleted. That is not built.

A download has no job to hold its files. With the minute that replaced tables get, a compaction could have failed one. Compacted files therefore stay for an hour.

## Results

`bench/grow.py --seed 40753`: three sites, 100 Mbps, 100 ms, six runs each. The machine's load average was about 100.

| | Night 10 | Night 400 |
|---|---|---|
| The query alone | 0.97 MB, 1.36 s (1.26 to 1.63) | 0.97 MB, 1.34 s (1.05 to 2.01) |
| INSERT | 1.01 times the bytes, 1.52 s (1.43 to 1.86) | 1.00 times, 1.48 s (1.26 to 2.73) |
| INSERT OVERWRITE | 1.01 times, 1.60 s (1.44 to 1.80) | 1.01 times, 1.51 s (1.35 to 2.44) |
| A job on one day | 0.59 s (0.41 to 0.63) | 0.70 s (0.46 to 0.82) |
| A direct read | 0.34 s (0.28 to 0.36) | 0.38 s (0.28 to 0.53) |

Ten years were played once, with `--small --rtt 2 --nights 10 3650 --rows 60000 --keys 40000 --seed 171250`. The other nights had 300 rows each, so compaction had merged them.
That sent 8 MB after the inserts' 101 MB. Ten years of days that are too large to merge were measured only in the ledger, as above.

| Medians of six | Night 10 | Night 3,650 |
|---|---|---|
| The query alone | 0.21 MB, 0.35 s | 0.12 MB (up to 0.29), 0.20 s |
| INSERT | 0.21 MB, 0.28 s | 0.12 MB, 0.21 s |
| INSERT OVERWRITE | 0.21 MB, 0.25 s | 0.12 MB, 0.19 s |
| A job on one day | 0.26 s | 0.21 s |
| A direct read | 0.20 s | 0.19 s |

We did not find out why the query itself sent less on the last night.

## What is left

- A table's lineage is that of every statement so far, and only a replacement or a release narrows it.
- Once a table has been written to, a repeated request that read it is told only that the table has changed. Braid no longer follows it to loads that were replaced.
- Inserts commute in their effect, but take turns at the log's head.

## What it costs

Statements on one table publish one at a time, and each takes about two round trips to the ledger's leader.

`bench/grow.py` adds a day of 190,000 rows each night, on three sites with 100 Mbps and 100 ms between them. These are medians of six runs (seed 40753), on shared and busy cores.
Bytes are the kernel's counts on all links, with the ledger's writes.

| | Night 10 | Night 400 |
|---|---|---|
| The day's query alone | 0.97 MB, 1.4 s | 0.97 MB, 1.3 s |
| `INSERT` | 0.98 MB, 1.5 s | 0.97 MB, 1.5 s |
| `INSERT OVERWRITE` | 0.98 MB, 1.6 s | 0.98 MB, 1.5 s |
| A job that reads one day | 0.6 s | 0.7 s |
| One row, with no job | 0.3 s | 0.4 s |

No compaction is due in that run. 

## What writes cost

`bench/writes.py --rows 3000000 --seed 37854` uses a table of 30 days and five columns, at three sites of one node, with links of 100 Mbps and round trips of 100 ms.
All of it ran on three cores of a shared machine. A time is the whole command's, as the median of three runs and their range.
In two other runs, the CREATE and the statements that add a day sent about twice these bytes.

| Statement | `braid sql`, s | psql, s | MB on the links |
|---|---|---|---|
| CREATE ... PARTITIONED BY, 29 days | 4.5 (3.9 to 5.6) | 4.5 (4.0 to 4.7) | 27.45 |
| For comparison, one day as a new table | 1.5 (1.3 to 1.5) | 1.7 (1.2 to 1.7) | 0.51 |
| INSERT, one day | 1.7 (1.5 to 1.9) | 1.9 (1.3 to 2.0) | 0.50 |
| INSERT, one row | 0.5 (0.3 to 0.5) | 0.7 (0.5 to 0.7) | 0.02 |
| INSERT OVERWRITE, one day | 1.6 (1.5 to 1.6) | 1.9 (1.4 to 1.9) | 0.50 |
| DELETE, one day | 1.4 (1.3 to 1.5) | 1.5 (1.3 to 1.6) | 0.04 |

`bench/changes.py --seed 6803` changes a table of a million rows and 14 MB, on the same links. These are single runs on crowded cores, in MB on the links. Each took 0.6 to 3.2 s.

| Statement | Changed rows, MB | Divided by the key | Not divided | Partitioned by day |
|---|---|---|---|---|
| MERGE, 86 rows | 0.001 | 0.05 | 0.05 | 0.04 |
| MERGE, 1% | 0.15 | 0.48 | 0.48 | 0.27 |
| The same, which also deletes by source | 0.16 | 0.57 | 0.33 | 0.29 |
| UPDATE FROM, 1% | 0.14 | 0.54 | 0.28 | 0.44 |
| UPDATE, 1% | 0.14 | 0.46 | 0.38 | 0.37 |
| DELETE by a subquery, 1% | 0.14 | 0.17 | 0.07 | 0.16 |
| DELETE, 1% | 0.14 | 0.07 | 0.05 | 0.09 |

Each statement adds files. With `--nights 12 --rows 2000000 --rtt 2`, a nightly MERGE of 1% sent five times its rows' bytes, and a scan took twice the CPU of a fresh copy's ([why](deletion-vectors.md#what-was-missed)).

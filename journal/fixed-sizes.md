# Every fixed size and timeout, at full size

**Conclusion.** About 600 lines of the product hold a size, a count or a time. Each was read for what it does at 8,400 times the benchmark's data, 1,000 nodes and 200 ms.
Most bound a buffer, a pause between tries or a wait for the next byte, and do not care. The tables have those that do. Nine broke, and are fixed. Six limits remain
that the reference night does not reach or can bear. Unless a row names a test or a run, it rests on reading and arithmetic.

## Those that broke

| Constant | At full size | Now |
|---|---|---|
| A filter has at most 8 million keys | The night has a billion. All of the other input was sorted | [It gets coarser](cliffs.md#the-filter) (`08f1b03`) |
| A key is hot at 5% | 95 GB in one task | Or at 1 GiB (`6fea525`) |
| A lead keeps 32 marks of a batch | A key of 2 GB is mostly not in the sample | The commonest keys are always in it (`6fea525`, `b0e3786`; `TestAKeyIsHotByItsBytesWhateverItsLot`) |
| A plan has at most 16 MiB | It lists the hot keys, and there can be 8,000. With long keys the job would fail | The heaviest 256 (`6fea525`) |
| A slot's memory | It had to hold all values of a key's quantile | [They are sorted](cliffs.md#quantiles) (`2b50e54`; `TestOneKeyNeedNotFitInMemory`) |
| A message has at most 64 MiB | A sample of 2 TB with long keys was larger | A sample's keys, and a layout's, take at most 8 MiB, and those of all a stage's sides 16 (`4cc02cc`, `ce0b589`; `TestLongKeysInTerabytesStillFitInAMessage`) |
| A new driver waits 3 s for layouts | They are megabytes, and a miss throws the exchange away | It waits up to 2 minutes for the first, and adopts open ones (`afecbfe`; transcripts `slow-recall`, `late-takeover`) |
| A set of sites is one word | With a 65th site, no reducer was chosen | A job uses 64 of the cluster's sites, and is refused with the reason if its input lies at more (`afecbfe`; `TestAJobInAClusterOfSeventySites`) |
| A small job has under 16 MiB | Every job was large | Ranks are seconds of this cluster (`TestAJobIsRankedByWhatItCostsOnThisCluster`); but see [small jobs](small-jobs-at-size.md) |

## Those that remain

| Constant | When it bites | What happens |
|---|---|---|
| A filter has at most 2 billion keys | Twice the reference night's disputed payments | It is read by ranges, at 4 to 7 times the CPU |
| A broadcast has at most 8 million rows or 128 MB | A table that large, joined to rows that mostly have partners | The other input is sorted within its site. Below the limit, each task builds its own table of the broadcast |
| A message has at most 64 MiB | A site reconnects while one job has four samples of 16 MiB to report, or eight layouts of 8 MiB. With keys of 250 bytes, that is four stages of 500 GB at one site, or eight of 2 TB | The stream to that site, which all jobs share, breaks again and again until the job is cancelled |
| One stream carries all jobs' orders | A sample of 8 MiB on a link of 40 Mbps | Other jobs' reports wait 2 s or more |
| A key is sampled by its first 1 KiB | Very many keys agree in those | They are one group |
| A driving site runs 32 jobs, and 16 more that look small | More are submitted at one site | The rest queue. The predictor leaves this out |

## Those that hold

| Constant | At full size | Why it holds |
|---|---|---|
| Groups of at most 64 MiB | 78,000 for 5 TB | The driver matches 2,048 at a time, and a manifest may decode to 256 MiB, ten times that of 100,000 groups |
| Batches of at most 16 million rows | 8,400 for Hamburg's `scans` | A task is a straggler or stalled by its own bytes and its fellows' times, not by a constant |
| A batch is guessed to take 70 ms | It takes seconds | The rank is too low only until the first batch has ended |
| Publishing within 5 s | A manifest of 78,000 parts | It gets 10 ms more for each part. Confirming has no limit |
| Looking up splits, 10 s | 699,000 splits at a site | That limits each question to the ledger, not the reading of lists |
| A list of splits has at most 256 MiB | 269,000 splits in a load | That is five million |
| A commit of at most 256 MiB | 197 MB once | Splits now go in pages of 4 MiB |
| A site is dark after 4 s; streams miss a few heartbeats | 200 ms, and megabytes ahead in the stream | Any byte counts as a sign of life |
| Fetches wait 1, 8 and 20 s | Files of 256 MB | Those are waits for the next bytes |
| Dialling, 8 s; a ledger write, 2.5 to 20 s | Two to four round trips of 200 ms | |
| A learner is given up after 15 minutes | A ledger of gigabytes | That is 15 minutes without progress |
| Mirroring a list, 10 minutes | 256 MiB at a sixth of 40 Mbps | It takes 5.4 |
| Survivors confirm in 2 minutes | Outputs of terabytes | A batch has at most 4 GiB |
| A link holds 256 MiB that it cannot yet apply; 48 connections of 1.5 MiB | 2 Gbps at 200 ms is 50 MB in flight | |
| The shelf of broadcasts, 512 MB; a piece to pack against, 48 MB; maps that are remembered, 1 MB | Larger ones | They cost bytes or work again, in proportion |
| 128 tiles for each batch, to bracket a quantile | 2.7 million rows for a key | They meet in a window, which spills |
| A task may write half of its node's room; a job may run 6 hours | | The first goes by the disk. The second counts only the job's own time |
| A task beside the slots has 256 MiB | A small job's batch of 16 million rows | It gets one try there, and then a slot |
| Scrubbing at 4 MB/s; repair at 25 MB/s a node | 5 TB on a node | Two weeks; and all nodes share a repair |
| A lead audits 65,536 files at a time, and remembers 262,144 | 21 million at Hamburg | [It pages](stored-files.md) |
| Planning, 30 s of CPU and 1.75 GiB | | It reads a summary of each table, whatever the size |

# Where the time goes in `warehouse`

**Conclusion.** Copies and chains took this night from 108 s to 57. Both nights end with one chain of jobs, and in both the machines mostly wait. The next gain is in that chain, and above all in its `MERGE`.

These are single runs of seed 385117 at 15% new work, alone on a virtual AMD EPYC with 32 cores. All 200 outputs of each were right. The night has 18 nodes and about a gigabyte, so round trips weigh far more than at 60 TB.
[The cold night on 71 machines](cold-night-at-size.md) is the largest run so far.

    BRAID_LOG=debug bench/warehouse.py --braid BRAID --seed 385117 --mode MODE --logs DIR
    bench/where.py DIR --start NIGHT_START --end NIGHT_END      # DIR/report.json has both

The limit is the larger of two: the links' bound, which `bench/bound.py` computes by a linear program over merge trees, relays and second sites, and braid's own CPU time over the cores.
That bound is for a cold night. **A night with copies has a much lower one, which has not been computed,** so its ratio below flatters it.

## Before: c29452b6, with slices off

The binary also had the debug lines that the table needs. Its cores waited 958 s in all for their host, and the last loads and seals took 9.4 s, where other seeds took 4.

| Time and limits |  |
| --- | --- |
| **The run,** with 66 jobs on 18 nodes, s | 108.2 |
| The links' bound for a cold night, s | 39.8 |
| **The run over that bound** | 2.72 |
| CPU of tasks and nodes, s | 377.0 |
| That over the 32 cores, s | 11.8 |
| Pieces, parts and probes between sites, MB | 469.3 |
| Sending from hamburg to chicago: s; MB | 57.4; 65.4 |
| Sending from hamburg to mumbai: s; MB | 53.0; 18.1 |
| Sending from hamburg to santiago: s; MB | 48.4; 5.8 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 104.1 | 107.8 | 107.8 | chicago/0 | 748 | 48.1 | 0.0 |
| Combine | 103.7 | 107.8 | 107.8 | chicago/1 | 1,064 | 25.2 | 0.0 |
| Asking before sending | 56.6 | 58.2 | 58.8 | lagos/1 | 5,671 | 18.3 | 0.0 |
| Transfer between sites | 107.8 | 107.9 | 107.9 | mumbai/0 | 8,852 | 0.0 | 207.7 |
| Reduce | 105.7 | 107.8 | 107.8 | lagos/0 | 786 | 22.1 | 0.0 |
| Second copy | 100.5 | 107.8 | 107.8 | lagos/1 | 2,971 | 29.8 | 194.3 |
| Publish | 101.5 | 107.9 | 107.9 | lagos/0 | 1,149 | 0.0 | 0.0 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 66 | 12.222 | 87.976 |
| A call to the ledger | 14,187 | 0.001 | 2.501 |

| Share of the time | The first 97.3 s | The last 10.8 s |
| --- | --- | --- |
| Cores: in tasks | 4.5% | 1.5% |
| Cores: in nodes, which send, fetch, hash and decide | 7.4% | 2.8% |
| Cores: in all else: the ledger, planners, clients, other programs | 3.1% | 1.4% |
| Cores: withheld by the host | 0.8% | 0.0% |
| Cores: waiting for a disk | 0.1% | 0.0% |
| Cores: idle | 84.1% | 94.3% |
| Slots: fetching a task's input | 0.4% | 0.0% |
| Slots: running a task | 4.1% | 1.1% |
| Slots: storing its output | 0.4% | 0.0% |
| Slots: idle, with no work ready at the site | 94.6% | 97.4% |
| Slots: idle, while work waited | 0.1% | 0.1% |
| Slots: between tasks, waiting for the lead (the rest) | 0.4% | 1.3% |
| Links: nothing to send | 76.6% | 90.7% |
| Links: sending at the pace | 21.7% | 8.5% |
| Links: waiting for acknowledgements | 1.2% | 0.7% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.1% | 0.0% |
| Links: the sender busy | 0.1% | 0.0% |
| Links: no connection | 0.2% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 28.2 | 107.8; 107.9; 107.8 | 108.2 | 5.8 | send of 0.2 MB, lagos/0 to santiago, 1.6 s | 30 send |
| 8a4fa2841614, the `MERGE` | 14.4 | 96.1; 96.9; 97.1 | 102.4 | 24.3 | send of 0.9 MB, chicago/1 to mumbai, 4.3 s | 139 send |
| 6e178b86bbdb | 13.4 | 77.3; 83.3; 83.2 | 84.6 | 46.6 | send of 0.1 MB, chicago/2 to santiago, 4.5 s | 113 send |
| mart_depot_load | 25.8 | 76.9; 77.0; 76.9 | 77.2 | 0.0 | send of 0.0 MB, mumbai/0 to lagos, 0.1 s | 1 send |
| 7b5ccaf997b4 | 12.9 | 31.9; 38.2; 38.4 | 75.2 | 73.9 | send of 7.3 MB, hamburg/0 to chicago, 40.6 s | 8 send |
| mart_top_cards | 27.1 | 74.0; 74.1; 74.0 | 74.4 | 0.0 | send of 0.0 MB, chicago/2 to hamburg, 0.2 s |  |

**Why the last were last.** They waited for each other. The links that bind had data for only half of the night. Job 7b5ccaf997b4 had reduced its rows after 38 s, and then needed until 75 s for its second copy, since one part of 7.3 MB took 41 s on one link.
Three more steps of the chain then ran in turn for 33 s, on a cluster that was otherwise idle.

## After: 7a5a782e, with copies

Its cores waited 94 s for their host. The last loads and seals took 3.5 s.

| Time and limits |  |
| --- | --- |
| **The run,** with 66 jobs on 18 nodes, s | 57.3 |
| The links' bound for a cold night, s | 39.3 |
| **The run over that bound** | 1.46 |
| CPU of tasks and nodes, s | 342.1 |
| That over the 32 cores, s | 10.7 |
| Pieces, parts and probes between sites, MB | 197.4 |
| Sending from hamburg to chicago: s; MB | 22.7; 27.3 |
| Sending from chicago to santiago: s; MB | 19.4; 2.7 |
| Sending from hamburg to mumbai: s; MB | 18.2; 3.8 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 53.3 | 57.0 | 57.0 | chicago/1 | 829 | 46.8 | 0.0 |
| Combine | 53.7 | 57.0 | 57.0 | chicago/0 | 879 | 21.6 | 0.0 |
| Asking before sending | 12.7 | 13.8 | 14.1 | chicago/2 | 389 | 1.1 | 0.0 |
| Transfer between sites | 56.8 | 57.1 | 57.1 | mumbai/0 | 5,648 | 0.0 | 76.7 |
| Reduce | 54.7 | 57.1 | 57.1 | hamburg/2 | 857 | 25.7 | 0.0 |
| Second copy | 48.7 | 57.1 | 57.1 | hamburg/1 | 3,222 | 63.6 | 67.1 |
| Publish | 50.6 | 57.1 | 57.1 | lagos/1 | 1,558 | 0.0 | 0.0 |
| Work done ahead | 54.4 | 55.1 | 55.1 | mumbai/0 | 3,028 | 4.1 | 12.7 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 66 | 5.540 | 44.906 |
| A call to the ledger | 16,700 | 0.002 | 0.774 |

| Share of the time | The first 51.6 s | The last 5.7 s |
| --- | --- | --- |
| Cores: in tasks | 9.7% | 3.7% |
| Cores: in nodes, which send, fetch, hash and decide | 10.6% | 4.8% |
| Cores: in all else: the ledger, planners, clients, other programs | 4.4% | 2.2% |
| Cores: withheld by the host | 1.3% | 0.0% |
| Cores: waiting for a disk | 0.4% | 0.0% |
| Cores: idle | 73.6% | 89.3% |
| Slots: fetching a task's input | 0.7% | 0.1% |
| Slots: running a task | 8.7% | 3.3% |
| Slots: storing its output | 0.8% | 0.1% |
| Slots: idle, with no work ready at the site | 89.7% | 94.2% |
| Slots: idle, while work waited | 0.1% | 0.0% |
| Slots: between tasks, waiting for the lead (the rest) | 0.0% | 2.2% |
| Links: nothing to send | 81.1% | 87.1% |
| Links: sending at the pace | 17.6% | 11.9% |
| Links: waiting for acknowledgements | 1.0% | 0.9% |
| Links: waiting for the receiver | 0.0% | 0.0% |
| Links: sockets full | 0.0% | 0.0% |
| Links: the sender busy | 0.1% | 0.1% |
| Links: no connection | 0.2% | 0.0% |

| The last jobs | Began | Last map; transfer; reduce | Ended | MB sent | Longest task | Tasks stopped or failed |
| --- | --- | --- | --- | --- | --- | --- |
| mart_undelivered | 12.9 | 57.0; 57.1; 57.1 | 57.3 | 6.6 | send of 0.0 MB, lagos/0 to mumbai, 2.8 s | 48 send |
| 8a4fa2841614, the `MERGE` | 6.9 | 45.7; 48.3; 48.3 | 51.8 | 33.3 | send of 0.1 MB, chicago/1 to osaka, 5.3 s | 184 send |
| mart_top_cards | 11.6 | 41.4; 41.8; 41.7 | 42.3 | 0.0 | send of 0.0 MB, osaka/0 to chicago, 0.3 s | 1 send |
| mart_wrong_amounts | 10.2 | 30.3; 40.8; 40.7 | 41.3 | 6.1 | send of 0.0 MB, chicago/1 to osaka, 9.9 s | 54 send |
| 8742a0982ff0 | 7.2 | 37.5; 39.1; 39.1 | 39.9 | 5.1 | send of 0.0 MB, hamburg/4 to mumbai, 1.2 s | 13 send |
| 0bff700e0047 | 6.7 | 30.5; 34.3; 34.3 | 36.1 | 6.6 | send of 0.0 MB, chicago/2 to santiago, 3.3 s | 18 send |

**Why the last were last.** The `MERGE` and the mart that reads it sent 40 of the night's 144 MB of pieces and parts, and were alone for the last 15 s. The jobs' names are not in the log for SQL statements; the `MERGE` is known by its place in the chain.

## What stands in the way

| | Measured | What to try |
|---|---|---|
| A `MERGE` rewrites its table | 33 MB, and it ends the night | Deletion vectors, so that it sends what changed |
| Each step of a chain waits for the last one's second copy and publishing | Cores are 74% idle, and links have nothing to send for 81% of the time. On links eight times as fast, c29452b6 still needs 39 to 47 s | Let a job begin on an input that is reduced, and publish only after that input has |
| A staging job over Iceberg ignores its copy | 37 MB, on seed 447920. The planner guesses 31 bytes for its output | Mend that estimate |
| The second copy | 64 of the tasks' 163 CPU seconds, and 67 MB | Pack inside the reduce |
| Work ahead goes on during the night | 13 MB in 3,028 tasks | Find out why it does not rest |
| The bytes of 24 hours | 1,304 MB against 577, which is 2.26 times, for a target of 2 | Copy fewer keys, and stop slices that a copy serves |

Three more seeds at ed833901, in turns and without debug logs, took 57, 60 and 90 s against 123, 132 and 160 when cold. Their days sent 240, 433 and 403 MB that the night did not save.
The third night took 90 s where the others took 57 and 60, and was not traced. The cores of those six runs waited 24 to 109 s for their host.

## With deletion vectors, shorter chains and the sites' logs: 9978eb9e

The manual had these three nights. They had no debug logs, so **the table above has not been made again,** and only the jobs' ends are known.
They had one earlier night where the others had two, to save time. All 418 outputs of each commit were right, and the cores waited 37 to 88 s for their host.

| Seed | Last seal, s | `stg_scans` | `fct_journeys` | The `MERGE`; its MB | `mart_undelivered`; its MB |
|---|---|---|---|---|---|
| 418263 | 2.4 | 16 | 19 | 27; 12 | 33; 7 |
| 790514 | 2.5 | 15 | 17 | 32; 13 | 39; 10 |
| 236981 | 3.3 | 31 | 33 | 40; 8 | 50; 9 |

The same chain still ends the night. Its last two steps take 14 to 22 s, and its first takes 13 to 28 s for 4 to 6 MB. The night's 331 to 347 CPU seconds alone need 11 s of the 32 cores.

## With tables at their copies' homes, and cheaper packing

[State tables now follow their copies](moving-tables.md), and a pack no longer reads the slices. These runs have both, and the other changes of those days, so they do not show each one's gain.
They are the same three seeds on the same kind of machine, with one earlier night. **The cold nights were not run again:** the ratios are against those above. All 418 outputs were right, and the cores waited 30 to 56 s for their host.

| Seed | The night, s | Before | Times faster than cold | MB at night | MB in 24 hours, over cold's | `stg_scans` | `fct_journeys` | The `MERGE` | `mart_undelivered` |
|---|---|---|---|---|---|---|---|---|---|
| 418263 | 24.2 | 33 | 5.8 | 88 | 1,426: **2.18** | 15 | 17 | 21 | 23 |
| 790514 | 23.8 | 39 | 4.7 | 86 | 1,258: **2.11** | 16 | 18 | 21 | 23 |
| 236981 | 30.0 | 50 | 4.8 | 120 | 1,279: 1.87 | 20 | 23 | 26 | 28 |

The target of 6 is missed. The `MERGE` and its mart now send under half a megabyte each, and take 5 or 6 s together, where they took 14 to 22.
The 24 hours' bytes have risen by 3 to 12%, and two seeds miss that target of 2. The moves are a likely cause, but the day was not traced. Moves and a week's first copy are sent once, and this benchmark counts both.

The first seed had debug logs, and gave this table. The limit is the CPU time over the cores, since the links' bound for a warm night has still not been computed.

| Time and limits | |
| --- | --- |
| **The run,** with 62 jobs on 18 nodes, s | 24.2 |
| CPU of tasks and nodes, s; that over the 32 cores | 220.8; 6.9 |
| **The run over that limit** | 3.5 |
| Pieces, parts and probes between sites, MB | 71.2 |
| Sending from chicago to hamburg: s; MB | 13.7; 3.8 |
| Sending from hamburg to sydney: s; MB | 13.6; 1.3 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 22.2 | 23.0 | 23.0 | mumbai/1 | 686 | 33.5 | 0.0 |
| Combine | 22.7 | 23.0 | 23.0 | mumbai/0 | 654 | 11.8 | 0.0 |
| Transfer between sites | 22.8 | 23.3 | 23.6 | santiago/1 | 3,138 | 0.0 | 44.7 |
| Reduce | 22.7 | 23.3 | 23.5 | hamburg/2 | 553 | 11.5 | 0.0 |
| Second copy | 23.1 | 23.7 | 23.7 | hamburg/2 | 2,238 | 42.3 | 10.1 |
| Publish | 23.8 | 24.2 | 24.2 | hamburg/0 | 573 | 0.0 | 0.0 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 62 | 5.016 | 18.906 |
| A call to the ledger | 21,527 | 0.002 | 0.462 |

| Share of the time | The first 21.8 s | The last 2.4 s |
| --- | --- | --- |
| Cores: in tasks | 14.3% | 5.3% |
| Cores: in nodes, which send, fetch, hash and decide | 17.4% | 8.2% |
| Cores: in all else: the ledger, planners, clients, other programs | 8.7% | 3.8% |
| Cores: waiting for a disk | 0.7% | 0.1% |
| Cores: idle | 58.7% | 82.4% |
| Slots: idle, with no work ready at the site | 84.8% | 94.1% |
| Links: nothing to send | 72.0% | 92.8% |
| Links: sending at the pace | 26.0% | 6.5% |
| Links: waiting for acknowledgements | 1.3% | 0.4% |

**Why the last were last.** `mart_wrong_amounts` ended this night and the third. It joins `stg_payments` by `shipment`, and that table is divided by `card`, so it sent 12 and 14 MB. The chain ended 1 or 2 s before it.

### What each job sends

| MB after the last log | Seeds 418263, 790514, 236981 | What it needs |
|---|---|---|
| `stg_scans` | 5, 5, 6 | Its last hour is about 3, and goes to two homes |
| `stg_payments` | 4, 3, 5 | Likewise, about 2 |
| `fct_sensors` | 10, 8, 13 | One hour has many of the day's sensors. Its rows would be about 9 at each home |
| `fct_journeys`, the `MERGE`, `mart_undelivered` | 0 | Nothing |
| `gateways` | 10, 10, 10 | Its keys are in every hour, and it is given no copy. It would not grow with the data |
| `customers_week` | 5, 4, 4 | It had been edited, or had run only once |
| `mart_wrong_amounts`, or else `fct_card_days` and its mart | 12, 10, 14 | **Nothing, but an output is divided by only one key,** and these read `stg_payments` by two |
| `cards_week` | 1, 1, 13 | 1. Why the third sent more was not traced |

The needs are estimates from the sizes of the tables.

### What stands in the way

- **The head of the chain takes 12 to 16 s after the seal.** In the small form it waits for cores: over 5 s to be pinned and planned among all the night's jobs, and then for its maps, packs and unpacks. It was not traced in the full form.
- **Each later step takes 2 or 3 s although it sends nothing.** Every group waits for an empty piece from six sites, and then for its pack, unpack, confirmation and two ledger writes.
  On a link that another job filled, one confirmation took 2.0 s, and a write 1.4 s. Beginning on an unpublished input might save half of each step, and was not built.
- **A second key.** A job could read a staging table's input from the other copy and repeat its filter, or the staging job could write both divisions.
- **On 30 machines the cores bind,** and the links are 10% busy. Unpacking takes 1,000 of the tasks' 3,700 s, since each of a job's 290 groups fetches all of the 75 parts of its range: 2.4 times the copy.
  Maps of copies take 1,300 s, and sort rows that are sorted already. A slice should be cut as finely as its readers are, or an unpack should fetch only its row groups.

### The other targets

| Target | Measured | |
|---|---|---|
| Default settings, 3 times as fast as cold | **2.5 times:** 49.6 s and 315 MB, against [123.2 s and 554 MB](warehouse.md#the-cold-night-at-c29452b6), which was not run again | Seed 681164, full form, 32 cores. Its 24 hours sent 1.75 times cold's bytes, and 2.35 times on the slowest link |
| Copies at 100% new work, 2.5 times | No cold night was run beside it. Its jobs sent 77 MB, where their plain partial results and outputs have 169 | Seed 5101, [the small form as changed](moving-tables.md#what-it-gained). Five questions that group by the second sent 50 MB of that |
| Fast links, at most 10% more bytes | **32% more:** 147 MB in 24 hours against 111, with default settings | The same, at `--scale 0.3 --speed 100 --earlier 2`. The cores were crowded, so there is no time |
| Night 30 like night 3 | **Stopped after night 12.** Nights 3 and 12 sent 38 MB each. The nodes' peak memory rose every night, from 1.8 to 2.5 GB, and their disks from 0.3 to 0.6 GB. Neither was traced | Seed 7344 at `--scale 0.1 --lesser 2 --new 0`, with copies. These days last 4 s, so their nights are nearly cold, and no output was checked |

With default settings, `stg_payments` and `cold_chain` sent 37 and 31 MB, as when cold. In the small form the first got its series a night late, and the second's slices were given up, since a recipe cannot hold the keys of a small table that filters it.
On fast links braid still took the links for scarcer than its cores. It had measured about 35 Mbps on links of 22 to 572, and it counts slots, of which there were seven for each core.
A better rule would ask whether the job waited for its links at all.

## Fresh seeds, in turns: c97cd98b

**The gain above did not carry over to fresh seeds.** These nights were 2.8, 4.3 and 2.1 times as fast as cold, which is no better than 9978eb9e was on its own seeds. Their 24 hours sent 2.3, 2.3 and 2.4 times the cold bytes.
All 428 outputs of each commit were right. There were no logs, and 9978eb9e was not run on these seeds, so it is not known how much is due to the seeds, the host or the last changes.

| Seed | Cold, s | With copies, s | `stg_scans` | The `MERGE` | `mart_undelivered` | `stg_payments`; its MB | What ended the night | The cores' wait for their host, s: cold; copies |
|---|---|---|---|---|---|---|---|---|
| 190376 | 106.9 | 37.6 | 21 | 26 | 32 | 25; 8 | `mart_wrong_amounts`, with 17 MB | 1,129; 404 |
| 866064 | 116.3 | 27.3 | 18 | 25 | 27 | 16; 3 | The same, with 13 MB | 213; 383 |
| 353527 | 117.8 | 56.8 | 30 | 35 | 37 | 46; 9 | `fct_card_days` and its marts, with 12 MB | 182; 13 |

The `MERGE` and its mart again sent under half a megabyte each. The chain behind `stg_payments` now ends every night.

**The third seed put 63 MB on its slowest link,** which is 8.9 times cold's, and its staging jobs were slow on a quiet host. My guess is that some ranges had their two homes at the ends of that link.
The choice of homes changed late (2b55dc21), and [that entry](homes-by-cores.md#homes-across-the-slowest-link) has what came of this.

The cold runs had `--hour-s 12` to save time. Their loads fell behind, so their last seals took 19.5, 7.6 and 4.8 s where about 4 is usual, and their loads and midday queries cannot be compared.
With 4 s the ratios would be about 2.4, 4.1 and 2.1.

## What three traced nights showed

These are full-form runs with debug logs on 32 cores: seed 353527 before and after [the mended homes](homes-by-cores.md#homes-across-the-slowest-link), which took 33.9 and 36.6 s, and seed 190376 after, which took 27.8 s. All 435 outputs were right.
The chain that ended the last of them spent its time so:

| Until, s | |
|---|---|
| 3.9 | The last seal, and the submission |
| 7.4 | `stg_scans` is pinned. It reads an attached table, so seven sites list their files and write to the ledger. Jobs over loaded tables were planned by 5.2 s, and those over Iceberg by 9.4 |
| 8.2 | Its maps |
| 20.5 | Its 5.5 MB cross links that other jobs have filled meanwhile. One second copy of 283 kB took 7.4 s on a link of 3.3 Mbps |
| 27.8 | Three more steps, which send under 1 MB together |

A target of 6 needs about 19 s. **The first and the last rows alone take 11 s, and the listing 3 more.** Those are round trips, which do not shrink with the data, so this small night is a poor measure of a large one.

- **A killed voter.** On seed 353527 Chicago's nodes used another site's voter, and in the small form their ledger calls then took 1 to 2.5 s. Its listings held the staging jobs for 6 to 11 s.
  The new voter also needs a snapshot, which was 2 MB in the small form, or 27 s of that seed's slowest link. Nothing was changed for this.
- **The second key** was not built, since it needs a job to write two divisions or to read through its input's definition. `mart_wrong_amounts` sent 17 and 10 MB, and ended 3 s before the chain. With `stg_payments` divided the other way, `fct_card_days` and its mart sent 10.5 MB.
- **`gateways` and `customers_week`** get no slices here, since they have run only once before. They ended 6 to 21 s before the chain.
- **A failed unpack,** seen only in the simulator. When a node dies under it, the part goes again to the same site, whole and unpacked, which held `stg_scans` for 8.6 s. It should be packed anew for the nearest site.

### The changes, each by itself

| Change | Gain | Method |
|---|---|---|
| Homes keep off slow links | The slowest link: 46.5 to 17.7 MB. No time | Above |
| A link that nothing has filled counts as three times what it has shown | Fast links: 141 to 109 MB in 24 hours | Seed 5101, `--form small --scale 0.3 --speed 100 --earlier 2`, default settings, on five cores. That run counted such links as endless |
| A table's first day is not copied after its night | It spares one slice for each such table, of 18 and 51 MB here, which went to two homes | The sizes of those slices. It was not run by itself |
| A brief job does not pass the head of a chain on a link | **None shown** | Below |

**Fast links.** My guess had been that the slots were overcounted. But a probe stops once it has shown that a link would carry a site's pieces in four seconds, and that lower bound was taken for the rate.
36 of the 42 links had never been filled, and their middle one had shown 34 Mbps of its 112. Counting them as endless would also stop the slices of a small cluster on links of 40 Mbps, which do bind. So they count three times.
On a fresh seed, 771203, the same form then sent 107.5 MB in 24 hours against 102.4 with slices off, which is **5% more, for a target of 10.** Its night took 29.6 s against 28.2, in one run each on five crowded cores.

**Brief jobs.** A job with at most a quarter of a second queued on a link went before all its user's others. That was meant for empty pieces, but most of a warm night's jobs stay so brief, which may explain the 283 kB above.
Now only 4 kB pass a longer chain. The simulator played the pilot's recording, shrunk to this benchmark's size, on 14 of its networks: the mean night was 25.5 s before and 25.0 after, which is noise.
With the chains begun 4 s late, eight networks gave 24.6 and 24.8 s. Its staging jobs mostly take 5 s where real ones take 12, so it lacks the cause. The small form is bound by its cores, and its logs showed no such passing.
I kept the change because the router already plans as if a job passed those of a worse rank.

### The bytes of 24 hours

On seed 190376 the copies sent 1,050 of the 1,308 MB. `payments` alone sent 477, for 233 MB of rows, where a day has 39. **That is the first copy of the week that `cards_week` reads,** which is sent once, and with `--earlier 1` is counted.
Without its five earlier days the 24 hours would have about 910 MB, or 1.6 times cold's. That is computed, and no run has shown it: the target stays missed as measured.
Detours around slow links add about 130 to 250 MB. They are what keeps the slowest link within its own target.

### Memory over many nights

Seed 7344, `--form small --scale 0.1 --lesser 2 --new 0 --earlier 16 --mode copies`, with heap profiles of the 18 nodes after a collection. Its days last 4 s, so almost nothing is copied before the last.

| After night | 3 | 7 | 11 | 15 |
|---|---|---|---|---|
| Resident, MB | 2,510 | 3,078 | 3,441 | 3,644 |
| Live heap, MB | 1,477 | 1,629 | 1,783 | 1,844 |
| Goroutines | 7,110 | 7,329 | 7,443 | 7,520 |

From night 7 to 15 the heap grew by 215 MB, or 1.5 MB a node and night. 70 MB are the workers' cache of small map outputs, which has a limit. 63 MB are the nodes' mirrors of the tables' loads, with their indexes.
Those last as long as the loads do, and this run is over in 15 minutes, long before any retention ends. The goroutines mostly read idle connections. Resident memory is twice the heap, as Go's collector has it.
I found no leak, but **the curve has not been seen to level off,** and night 30 was not reached. Half of the heap is zstd's encoders and decoders.

## Three more fresh seeds: 864f4894

**With copies these nights were 4.7, 5.1 and 4.3 times as fast as c29452b6's cold ones. The target of 6 is missed.** The runs had the full form, `--earlier 1` and 32 cores, one each, and all their outputs were right.
**They were not in turns.** For lack of time, the three cold runs and one cold run of 864f4894 shared the machine, between the first run with copies and the second. Each run with copies had it alone.
That favours the copies a little. Cold nights wait for their links, and these lie near the 107 to 143 s of earlier ones that ran alone. The first's last seal was late, without which its ratio would be about 4.5.
The cold runs' loads and midday queries were slowed, and cannot be compared.

| Seed | Cold, s; its last seal | With copies, s; its last seal | Ratio | MB at night, cold; copies | MB in 24 hours | On the slowest link | `stg_scans` ended, s | Loads' and midday's slowest 1%, s |
|---|---|---|---|---|---|---|---|---|
| 656896 | 146.3; 7.1 | 31.3; 2.6 | **4.7** | 587; 123 | 630; 1,281: **2.03** | 8.6; 9.9: 1.1 | 24 | 2.1; 3.5 |
| 189723 | 117.5; 2.3 | 23.0; 2.1 | **5.1** | 580; 80 | 622; 1,310: **2.11** | 5.6; 10.6: 1.9 | 16 | 1.3; 2.3 |
| 393570, with debug logs | 120.2; 4.2 | 28.1; 2.6 | **4.3** | 586; 99 | 630; 1,265: **2.01** | 6.8; 2.4: 0.4 | 20 | 1.9; 3.2 |

The 24 hours just miss their target of 2, and the slowest link meets its 2.5. These are other seeds than the last three, and have everyone's changes, so they do not show any one change's gain.
On the first seed our own cold night took 88.5 s and 530 MB. So copies are **2.8 times** as fast as that, for a target of 4. Default settings (last 2.5 times) and 100% new work were not timed.

| Time and limits, on seed 393570 | |
| --- | --- |
| **The run,** with 65 jobs on 18 nodes, s | 28.1 |
| CPU of tasks and nodes, s; that over the 32 cores, which is the limit | 253.8; 7.9 |
| **The run over that limit** | 3.6 |
| Pieces, parts and probes between sites, MB | 79.6 |
| Sending from hamburg to osaka: s; MB | 14.6; 6.1 |

| Seconds until nodes had ended their last task | Half | 90% | The last | Which was | Tasks | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Map | 26.8 | 27.6 | 27.6 | chicago/0 | 730 | 39.5 | 0.0 |
| Combine | 27.1 | 27.6 | 27.6 | chicago/2 | 743 | 13.9 | 0.0 |
| Transfer between sites | 27.4 | 27.8 | 27.8 | chicago/1 | 3,420 | 0.0 | 54.6 |
| Reduce | 27.3 | 27.4 | 27.7 | hamburg/4 | 558 | 12.8 | 0.0 |
| Second copy | 25.3 | 27.8 | 27.8 | hamburg/4 | 2,342 | 43.7 | 12.7 |
| Publish | 25.7 | 28.1 | 28.1 | chicago/0 | 883 | 0.0 | 0.0 |

| Requests | Count | Median, s | 99th percentile, s |
| --- | --- | --- | --- |
| A job, from its first driver to its publishing | 65 | 8.834 | 23.289 |
| A call to the ledger | 22,832 | 0.002 | 0.424 |

| Share of the time | The first 25.3 s | The last 2.8 s |
| --- | --- | --- |
| Cores: in tasks | 13.5% | 4.8% |
| Cores: in nodes, which send, fetch, hash and decide | 17.4% | 8.3% |
| Cores: in all else | 7.7% | 4.4% |
| Cores: withheld by the host, or waiting for a disk | 3.8% | 5.4% |
| Cores: idle | 57.6% | 77.0% |
| Slots: idle, with no work ready at the site | 84.6% | 90.7% |
| Links: nothing to send | 71.0% | 99.6% |
| Links: sending at the pace | 27.4% | 0.4% |

**Why the last were last.** The chain behind `stg_scans` ended all three nights, 7 or 8 s after its head. The head still ends at 16 to 24 s for 4 to 8 MB, so keeping brief jobs behind it did not cure that, and **its cause is not known.**
`gateways` and `mart_wrong_amounts` ended 0 to 3 s before the chain on the last two seeds, so a target of 6 needs those shortened too.

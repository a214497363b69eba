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

[The manual](../docs/performance.md#a-night-that-recurs) has these three nights. They had no debug logs, so **the table above has not been made again,** and only the jobs' ends are known.
They had one earlier night where the others had two, to save time. All 418 outputs of each commit were right, and the cores waited 37 to 88 s for their host.

| Seed | Last seal, s | `stg_scans` | `fct_journeys` | The `MERGE`; its MB | `mart_undelivered`; its MB |
|---|---|---|---|---|---|
| 418263 | 2.4 | 16 | 19 | 27; 12 | 33; 7 |
| 790514 | 2.5 | 15 | 17 | 32; 13 | 39; 10 |
| 236981 | 3.3 | 31 | 33 | 40; 8 | 50; 9 |

The same chain still ends the night. Its last two steps take 14 to 22 s, and its first takes 13 to 28 s for 4 to 6 MB. The night's 331 to 347 CPU seconds alone need 11 s of the 32 cores.

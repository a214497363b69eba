# The fixed costs of a task and a job

**Conclusion.** A small night takes about three quarters of the CPU time that it took. **Every target is still missed.** That night is at about 7 times plain DuckDB against 2.5, though at a quarter of the
rows that the target is for. Large splits are at 2.9 against 1.3, and TPC-H at 2.4 and 5 against 2 and 4. The 30% that cold nights had lost is the price of asking before sending. Other savings now pay most of it.

**Method.** All runs had three cores of a machine whose load average reached 130. The same program took from 240 to 334 CPU seconds for the same night. So a change's gain is given by its
functions' samples in `perf`, and tasks that did not change serve as the yardstick. *Before* is ff81111f, and *after* is 83726783.

The small night is `make.py night --seed 9102 --scale 0.25 --speed 40`, cut to 11 nodes and no node faults. On three cores it lasts one to two minutes, with most of its 200 jobs open at once.
That inflates whatever is done by the clock, so the gain on 32 cores will be smaller. The night at scale 1, where the ratio was 5.8, was not run.

| Small night | Before: CPU s; of them tasks; makespan | After |
|---|---|---|
| Under `perf`, half an hour apart | 240; 63; 92 | 187; 64; 73 |
| In turns | 322; 81; 124 | 215; 70; 83 |
| In turns again, as the machine grew quieter | 292; 73; 110 | 144; 52; 55 |

Plain DuckDB took 30 s just after the second row's runs, and 18.5 s at another time. The judge checked the three runs after, and found every answer right.

## Cold nights

One job of `make_days.py all-at-once --seed 9101 --scale 0.35`: `daily-sensor-rollup`, which has the maximum of a BLOB, with one node a site.

| Three turns | CPU s | MB on the links | Seconds |
|---|---|---|---|
| 571efa79, whose meter leaves out one site's tasks | 20, 22, 17 | 31, 33, 31 | 14.5, 15.7, 13.0 |
| Before | 26, 24, 23 | 22, 24, 25 | 14.4, 14.3, 13.6 |
| After | 20, 21, 20 | 23, 23, 24 | 12.3, 13.7, 12.1 |

The cause is [asking](asking.md), which 5a0ae0cb opened to BLOBs. Side by side, the job took 24 s with it and 17 with `--placement priced,no-asking`. A second pair gave 23 and 16.
Of those 7 s, 3.1 were the four kinds of task themselves, 2.5 were in the nodes, and most of the rest started eleven more children. For that, the parcels fell from 18 MB to 11.
These links bind, so **asking stays on, and still costs CPU time.** A whole cold night of `days.py` was not run again.

## Each change

| Change | Gain, in CPU seconds |
|---|---|
| A child that has run no user's command is weighed by one read of `/proc` (403b85cc) | While a task was paused, its node listed every thread's folder of every child, three times, ten times a second. With all 35 nodes and their faults that was **73 of 620**; that run was not repeated. With 11 nodes it fell from 1.5 to under 0.5 |
| The planner's DuckDB is emptied, and not opened again (2f60af29) | 30 ms to 0.9, and the night did it 446 times |
| A question about splits has its facts as a literal (9509233b) | 2.5 ms to 1.4, and the night asks 1,665. With the row above, the planners fell from 35 to 15 |
| A sweep asks the ledger about four live jobs, and not all (20af71b0) | Sweeps and the members' gRPC: 16 to 7. The watch tells of a job's end as before. If it lags, the files of one of 200 jobs may now stay for 100 s and not 2 |
| A timer slack of 1 ms in nodes (101561a9) | Go's monitor threads: 4.1 to 1.6 by itself in a lighter night, and 10.3 to 3.3 in this one |
| A lead's tick is put off by each decision (8a65fa6c) | Decisions: 14.9 to 11.4, but the night was shorter by as much. So it is not shown to gain |
| A rebuilt piece is coded quickly (14074cff) | Rebuilds: 1.1 to 0.3 in the cold job. The pieces grew from 9 MB to 10, and cross a link only if their group gives up asking |
| Four groups a slot, where reducing takes longer than sending (48f4c0df) | `cpu.py large-splits --scale 0.2`, with the slack, one run each: the sensor rollup has 24 parts and fell from 18.9 to 16.5. All three jobs fell from 37 to 32, or 3.8 to 2.9 times DuckDB, whose own time rose by 15% |

[An earlier trial](locality.md) refused slack in nodes, for the sake of the links' pacing. The pacer keeps a queue of 4 ms and makes up for 20 ms of lateness, and the cold job, which its links bind, is no slower.
A full link of 2 Gbps was not measured with it. `cpu.py tpch` gave 2.4 in all and 5.0 for query 16, in one run with all but the quick rebuilds.

## What did not pay, or was not built

- **Half the groups for a stage that asks.** I expected the cost to go by the hop. The hops halved, but the job took 24, 26 and 25 s against 27, 26 and 27, and its time varied more.
- **Runs without their keys** (b24ce982, removed by the next commit). Fresh pages for the sorter's runs are 1.9 of the large maps' 8.8 s, and a key repeats its columns. `BenchmarkSortingRareKeys`, in ns a row with and without keys:

  | | A child's first map | Its second |
  |---|---|---|
  | A number | 145, 145; 133, 137 | 118, 137; 120, 125 |
  | Text of 18 bytes | 334, 407; 327, 383 | 329, 360; 326, 368 |
  | Uneven text | 299, 308; 291, 314 | 296, 291; 299, 302 |

- **One pass for many small jobs** was not built. The lighter four fifths of the night's maps without a broadcast take 12 s together, which is 6% of it. A map of 355 kB takes 4 to 5 ms by itself, and the median one 11.
  Each job would still need a statement, a file and a sample of its own, so sharing the scan could save about 4%. That share grows with the rows: at scale 1, small jobs' maps were 41 of 555 s.
- **Keeping prepared statements.** Preparing all tasks' statements takes about 6 s. Most are small jobs', which run once at a site. Binding a map a second time to run it costs 0 to 1.6 ms.
- **Sorting once, and a typed shuffle,** were not built. The two sorts are 0.9 of the large splits' 37 s.
- **Keeping a child that was paused.** A start costs about as much as weighing the surplus child for its idle life (*estimated*).

## What is left

Of the small night's 187 s, nodes and the ledger's members take 101, tasks' children 69, and planners 15. Nothing in the nodes is over 12 s: leads' decisions 11, of which admission to the disks is 4,
Go's scheduler 9, tasks' files 8, drivers 8, and saving memos 4. A decision goes through every open job, whatever its news was. The lab's own planted bugs cost the drivers 1.6.

On `cpu.py`'s unshaped links, many pieces are still coded tightly and parts packed: about 4.5 of the large splits' 32 s, and as much of TPC-H's 69. I suppose that probes stop below the rate at which
a site would code quickly. Faster probes cost CPU time too, and were not tried.

## Fewer groups were taken out again

With 48f4c0df, `TestSkewOverfillsNoGroup` had a group of 3.6 MB where it allows 3.2: 13 groups in place of some 80. The rule's gain had been measured once, and only together with the timers' slack.
So it was reverted, and the test is unchanged. The figure of 2.9 for large splits was measured with the rule.

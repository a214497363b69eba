# The first bytes of a cold night, and its small jobs

**Conclusion.** Small jobs wait for slots at the smallest sites, behind large jobs' maps, while the links stand idle. So while eight or more small jobs wait, they now go first, behind only the large job that can send soonest.
Simulated, their median falls from 15.9 to 13.3 s, and the night is 0 to 2% longer. On real processes, putting them first took the median from 11.8 to 9.7 s, in one run. **The rule as it was kept has not been timed on real processes.**
**The targets of 4 s and of 1.4 times are missed.** The last section has what stands in the way.

## Where a small job's 12 s go

These are the first 24 s of `backlog --scale 2`, seed 630419, on 32 cores, with `BRAID_LOG=debug`. Each column is one run, whose answers were not checked. A figure is the median, over 150 small jobs, of when a step ended at its last site.
The host withheld 44 core-seconds from the first run, and at most 5 from the others.

| Seconds from the submission | c29452b6 | Before this change | Small jobs first | The largest job's third, then small jobs |
|---|---|---|---|---|
| The driver has begun | 0.2 | 1.2 | 0.8 | 1.0 |
| It is planned | 2.2 | 2.9 | 2.4 | 2.9 |
| Every site has its splits | 4.4 | 4.8 | 3.6 | 5.0 |
| Every site has mapped | 9.6 | 9.3 | 6.9 | 9.4 |
| It is reduced | 10.7 | 10.5 | 8.4 | 10.7 |
| **Its client knows; the slowest job's does** | **11.5; 18.8** | **11.8; 20.3** | **9.7; 16.3** | **12.3; 21.4** |
| MB on the links in those 24 s | 185 | 186 | 198 | 186 |
| CPU seconds in them | 640 | 614 | 586 | 600 |

- **The largest wait is for a slot.** The last map ran in Lagos, which has two slots, for 105 of the jobs. Until the median job had ended, large jobs had 218 slot-seconds, small ones 230, and medium ones 75.
- **The cores are nearly full,** 25 to 28 of 32. A small job's map holds its slot for 73 ms, and computes for 18 ms.
- **The links are nearly idle for the first 10 s,** at a quarter of the 13 MB/s that they carry afterwards.
- Links' queues and publishing take little. The sites' cuts of their logs had all been heard by 6.5 s, so no job waited for those in the end.

With the last column's order, a task beside every node's slots gave 10.9 s, and left eight jobs unfinished at 24 s. Queueing no tasks at nodes gave 11.8 s. Neither is outside the noise.

## The order

Large jobs had two thirds of the slots so that the links would fill early, and the largest went first. But that job has the most to map before its first byte leaves: 67 CPU seconds for the rollup, where `card-jumps` needs 17 for 13 s of all links.
Johnson's rule for two machines in a row takes the job with the shortest first step. So the *feeder* is now the job with least to map, among those whose bytes last for about as long as the slots' queue. Once one of them is sending, the largest that is sending takes its place.

    bench/model.py backlog DIR --seed N --scale 2 --run recorded/night-0.5.xz@0.5 --run recorded/night-0.25.xz@0.25
    braid lab predict DIR --step 50ms --disk-mb 0 --port-mbps 0 --cores 32 --waits

| Simulated, the mean of seeds 630418, 630419 and 5 | Small jobs' median, s | MB in the first 30 s | The night, s |
|---|---|---|---|
| As it was | 16.3 | 268 | 161 |
| Small jobs first, alone | 12.3 | 189 | 169 |
| That, but the largest job that is already sending keeps a third | 12.3 | 201 | |
| The feeder alone, with two thirds | 16.7 | 311 | |
| The feeder with two thirds, then small jobs | 14.9 | 292 | |
| The feeder with a third, then all brief jobs | 15.3 | 307 | |
| The feeder with a third, then small jobs | 13.5 | 299 | 164 |
| **The same, only while eight small jobs wait** | 13.5 | | 162 |

[The switches](first-bytes-switches.patch) are kept. The rule was then played on inputs that it was not chosen on.

| Simulated; before, then after | Small jobs' median, s | The night, s |
|---|---|---|
| `backlog`, seeds 2, 6 and 10 | 15.5; 13.1 | 110; 115 |
| Those and seed 5, with `--step 40ms` | 15.7; 13.0 | 113; 113 |
| `night`, seed 11 | 5.3; 4.8 | 54; 62 |
| `night`, seed 12 | 2.5; 2.6 | 81; 74 |

**A wrong guess:** that the earlier bytes would shorten the night. They only win back what putting small jobs first costs. The rollup starts later, and it ends the night.
Passing the feeder's third on as soon as it has combined all its pieces gave 112 s against 113.5, and cost the small jobs a second, so it was dropped.

## No loss elsewhere

Each cell is c29452b6 and then the code just before this change, which alters nothing for a lone job. They ran in turns on four cores, once each, at `--scale 0.5` with fresh seeds. The later code's answers were checked, and were right.

| | Seed | Seconds | MB | CPU, s |
|---|---|---|---|---|
| `drift-fading` | 110740 | 23.7; 23.4 | 31; 32 | 50; 45 |
| `drift-one-way` | 107929 | 38.9; 39.2 | 69; 69 | 29; 34 |
| `drift-ring` | 102775 | 33.3; 30.7 | 109; 105 | 101; 97 |
| `skew-star` | 120139 | 27.4; 27.5 | 40; 40 | 55; 64 |
| `skew-oceans` | 121075 | 25.0; 24.4 | 44; 45 | 38; 36 |
| `skew-uplinks` | 103763 | 34.3; 31.7 | 68; 62 | 45; 46 |

One small query on an idle cluster of 35 nodes took 1.13 s and then 0.97 s, at the median of twelve. A burst of 25 on four cores took 6.9 s and then 7.9 s, which is the extra CPU below.

## The extra CPU

Both commits were profiled with `perf` on 35 nodes, at scale 0.3. The 150 small jobs alone took 120 and then 143 CPU seconds. Twelve of them in 40 s took 30 and then 40.

| Cause | For a night of 150 s and 200 jobs | Why it stays |
|---|---|---|
| The sites' logs while idle: their members' heartbeats, through the nodes' proxies, and the threads that those wake | A quarter of a core, so about 38 s | A slower heartbeat would make a leader's death cost more than its 1 to 2 s |
| Each job's cuts of those logs, and the write that records them | About 0.08 s a job, so 16 s | Rule 1 needs them. One cut for all the jobs of a burst would need a new record |

Those estimates explain about 55 s of the 82 to 228 s by which [the night's CPU had grown](cold-regression.md). **The rest was not measured.** It is not in the first 24 s. The suspect is asking, which is meant to spend idle cores on fewer bytes, and takes 400 CPU seconds of the simulated night.
**None of this CPU was removed.** The largest single costs that could go are each under 2% of the small jobs' CPU: the leads' survey of the disks, the nodes' notes for a restart, and one of each job's three plans.

## What stands in the way

| Target | Stands at | What stands in the way, and the measurement |
|---|---|---|
| Small jobs' median of 4 s, and slowest of 10 s | 9.7 to 12 s, and 16 to 20 s | The median job has its splits only at 3.6 to 4.8 s, on full cores. The 150 jobs alone take 143 CPU seconds at scale 0.3, of which their tasks take 33. No order can help further. A burst would have to share its plans, cuts and maps |
| `backlog`, 1.4 times as fast | 1.01 to 1.10, before this change | The busiest site's links are full for 89 to 93% of the night, and the simulated placement is within 4% of the least. Filling the first 10 s could give 5%. The rest needs [fewer bytes](cold-regression.md#fewer-bytes), and each of those ways needs a new kind of stage or gains at most 5% |
| `hosting-backlog`, 1.35 times as fast | No gain was shown | It was not run again. Its bytes are text keys, most of which lie at one site, and keeping those at home needs the proof as a slice |

## The last timing: ffbf6d10

[The manual](../docs/performance.md#a-night-of-new-jobs) has three fresh seeds of `backlog --scale 2`, in turns with c29452b6. All answers were right.

- The nights took 0.93 to 1.08 times the links' bound as `judge.py` estimates it. So the target of 1.4 needs fewer bytes, and they fell by only 1%.
- **The rule for small jobs shows no gain on the whole.** Their median fell by 2.7 s, rose by 4.4 and stayed the same.
- Asking is not the extra CPU. The tasks took 538, 522 and 555 s, where c29452b6's took 655, 558 and 568. All else took 864, 688 and 954 s, against 781, 612 and 772.

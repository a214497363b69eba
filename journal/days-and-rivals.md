# The full `days`, and the rivals again

**Conclusion.** At fb63f76d the scored night of `days` is **1.6 to 2.0** times as fast as at 571efa79, which misses 2.5. The cold `backlog` is **0.96 to 1.17** times as fast, which misses 1.3,
and **1.05 to 1.22** times as fast as the best bespoke pipeline, which misses 1.6. It is 2.5 to 2.7 times as fast as the first version. ClickHouse takes 6 to 15 times as long on single jobs.

All runs had fresh seeds, on a virtual AMD EPYC of 32 cores and 128 GiB that ran nothing but them. None was repeated or left out, and every answer of every engine was right.

## `days`

The full form had never been played with slices. A run takes 14 minutes, so six in turns did not fit in the hour that we had.
We could have shortened the scenario, or crowded only the older commit's three runs together, which would have flattered the newer one.
We chose to play both commits at the same time, pinned to 16 cores each, and to swap the halves for each seed. The target was set for 32 cores, and we do not know what the other 16 would gain.
fb63f76d's `days.py` played both, and checked all 149 answers of each run once both had ended.

| Seed | Commit | Night | `night_s` | `recurring_s` | `day_mb` | `night_mb` | `all_mb` | Slowest link, MB | `cpu_s` | Of it, at night | Small jobs' median | `day_s` | Loads' median |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 910101 | 571efa79 | 3 | 85.8 | 85.8 | 53.0 | 238.3 | 291.4 | 15.1 | 822 | 268 | 29.2 | 184.2 | 2.97 |
| | fb63f76d | 1 | 82.9 | | 29.6 | 247.5 | 277.1 | 9.5 | 585 | 318 | 10.8 | 168.6 | 2.08 |
| | | 2 | 73.6 | 73.6 | 30.0 | 267.3 | 297.3 | 10.1 | 583 | 308 | 8.0 | 167.9 | 1.65 |
| | | 3 | 43.6 | 40.1 | 387.0 | 98.3 | 485.4 | 18.2 | 810 | 179 | 9.0 | 168.4 | 2.09 |
| 910102 | 571efa79 | 1 | 87.8 | | 47.9 | 250.6 | 298.5 | 9.5 | 744 | 241 | 21.2 | 179.1 | 2.18 |
| | | 2 | 79.9 | 79.9 | 35.8 | 253.5 | 289.4 | 8.8 | 772 | 283 | 14.1 | 170.7 | 2.18 |
| | | 3 | 78.6 | 78.6 | 46.4 | 236.6 | 283.0 | 9.8 | 715 | 260 | 12.6 | 170.6 | 2.21 |
| | fb63f76d | 1 | 81.9 | | 36.7 | 258.7 | 295.4 | 9.2 | 578 | 253 | 9.0 | 167.9 | 1.57 |
| | | 2 | 78.3 | 78.3 | 30.1 | 268.0 | 298.1 | 9.4 | 607 | 318 | 10.0 | 167.6 | 1.40 |
| | | 3 | 43.4 | 43.4 | 384.8 | 104.7 | 489.5 | 20.5 | 739 | 163 | 7.8 | 168.4 | 1.72 |
| 910103 | 571efa79 | 3 | 91.6 | 91.6 | 53.8 | 243.7 | 297.5 | 10.0 | 861 | 291 | 30.0 | 186.5 | 3.60 |
| | fb63f76d | 1 | 81.6 | | 30.1 | 270.2 | 300.3 | 10.7 | 563 | 291 | 8.6 | 168.3 | 1.96 |
| | | 2 | 82.0 | 82.0 | 30.5 | 286.4 | 316.8 | 8.5 | 586 | 318 | 11.5 | 169.0 | 2.05 |
| | | 3 | 58.4 | 58.4 | 385.9 | 129.4 | 515.3 | 22.8 | 819 | 227 | 9.6 | 168.6 | 2.28 |

- **Not all of the gain is the slices'.** With seeds 910101 and 910103, some of 571efa79's loads on the third day got no answer from the ledger for a minute, and were repeated. Its day ended 16 and 18 s later than the newer commit's.
  Counted from the end of the last load, the three gains are 1.7, 1.8 and 1.3. Those messages also pushed the lines of its first two nights out of the output that we kept.
- **Recurring jobs end the night, and not only new ones.** `daily-sensor-rollup` ended at 40.1, 43.4 and 58.4 s, and the new `new-frost` at 43.6, 39.1 and 56.0 s.
  `window-cards`, which was last at 571efa79 with every seed, ended at 21 to 28 s. The logs were not kept, so we do not know why the rollup takes that long.
- **A cold night is no shorter than before,** and the second one sends more: 268 MB against 254, with the one seed for which we have both.
- **The day costs a little more than its limit of 1.7 times the bytes,** and the slowest link over twice, with two seeds of three.

## `backlog`, and single jobs

The scales are those that fit in half an hour: `backlog --scale 0.5`, `common-keys --scale 0.2 --speed 0.25` and `joins --scale 0.5 --speed 0.25`. All engines read the same files, and fb63f76d's judge checked them.
For each seed, 571efa79, fb63f76d and `all` first played `backlog` alone, in that order. The seven other runs then shared the machine, with staggered starts, beside judges at the lowest priority.
Together they kept 18 to 21 of the 32 cores busy. That may have slowed any of them, and most of all their small jobs.

Each cell has seeds 910201, 910202 and 910203. The ideal times of `backlog` are 63, 124 and 160 s.

| Scenario | Engine | Makespan, s | MB on the links | CPU, s | Small jobs' median, s | Their 95th percentile, s |
|---|---|---|---|---|---|---|
| `backlog` | fb63f76d | 38.9, 68.8, 68.7 | 441, 479, 427 | 525, 583, 517 | 9.9, 18.0, 7.8 | 16.3, 24.6, 12.7 |
| | 571efa79 | 45.4, 66.2, 73.2 | 441, 466, 414 | 733, 705, 628 | 18.5, 14.1, 10.4 | 24.6, 21.9, 16.6 |
| | `all` | 47.3, 72.1, 72.4 | 504, 461, 430 | 181, 176, 160 | 2.7, 3.3, 5.1 | 10.5, 16.0, 20.7 |
| | 74c7249 | 106.3, 184.5, 168.8 | 841, 828, 829 | 751, 843, 776 | 18.4, 20.8, 19.1 | 30.2, 43.8, 35.0 |
| | `one-relay` | 93.8, 130.3, 105.1 | 634, 722, 756 | 214, 224, 181 | 5.3, 5.0, 4.3 | 10.9, 13.3, 13.5 |
| | `haul-relay` | 190.8, 198.6, 200.7 | 1,023, 1,065, 834 | 269, 245, 189 | 53.8, 75.5, 38.2 | 177, 184, 178 |
| `common-keys` | fb63f76d | 25.9, 27.4, 27.5 | 227, 225, 207 | 201, 204, 173 | | |
| | ClickHouse 18.16 | 166.6, 290.4, 213.5 | 186, 193, 169 | 40, 38, 39 | | |
| `joins` | fb63f76d | 10.4, 9.3, 8.9 | 48, 41, 36 | 83, 78, 70 | | |
| | ClickHouse 18.16 | 64.7, 144.2, 85.8 | 91, 95, 83 | 40, 38, 32 | | |

- **The host was not quiet.** The virtual CPUs waited 260, 254 and 25 s for the host's during the runs alone, and **1,531**, 41 and 9 s during the shared ones. So trust the third seed most. The first seed's shared runs probably flatter braid's `backlog`.
- **The older commits' CPU meter was not patched,** so it reads too low. The machine's own busy time, with starting, loading and fetching, was 927, 930 and 832 s for 571efa79, and 668, 726 and 663 s for fb63f76d.
- **Faults go by the clock,** at 40, 80, 120 and 180 s. So fb63f76d met none with the first seed and one with the others, while 74c7249 lasted long enough for two to four.
- **No rival plays `days`.** The pipelines and ClickHouse need every job at time 0, and have no SQL for its jobs. ClickHouse has none for `backlog` either. 74c7249 was not tried on `days`.

## The later commit

a85d6d57 adds monitoring, the new dashboard, and more formats and stores. To see whether they cost time, it took turns with fb63f76d on `backlog --scale 0.5`, each alone on the 32 cores, the older first.
**No cost shows above the noise.** The second seed is slower, and the other two are faster. Each cell is fb63f76d, then a85d6d57.

| Seed | Ideal, s | Makespan, s | MB on the links | CPU, s | Small jobs' median, s | Their 95th percentile, s |
|---|---|---|---|---|---|---|
| 910301 | 117 | 61.4, 58.3 | 445, 438 | 569, 505 | 9.6, 7.7 | 16.3, 12.6 |
| 910302 | 114 | 57.1, 60.3 | 446, 458 | 495, 472 | 8.1, 9.5 | 16.5, 23.6 |
| 910303 | 81 | 56.1, 47.5 | 428, 420 | 473, 473 | 11.4, 7.9 | 31.0, 17.7 |

After each night, four copies of `bench/trips.py --seed N --ways WAY --queries rollup top join` ran at once, on six cores each, with the judge on the other eight.
Each cell has fb63f76d's three medians in seconds, and then those of a85d6d57.

| Way | `rollup` | `top` | `join` |
|---|---|---|---|
| `submit` | 0.89, 0.88, 0.89; 0.90, 0.89, 0.88 | 0.90, 0.89, 0.89; 0.91, 0.89, 0.89 | 0.89, 0.90, 0.88; 0.89, 0.89, 0.89 |
| `sql` | 0.98, 0.96, 0.99; 1.00, 0.97, 0.98 | 0.99, 0.96, 0.99; 1.00, 0.98, 0.97 | 0.98, 0.99, 0.98; 0.98, 0.96, 0.98 |
| `psql` | 1.07, 1.06, 1.06; 1.11, 1.05, 1.09 | 0.91, 0.91, 0.91; 0.92, 0.90, 0.90 | 0.90, 0.91, 0.91; 0.91, 0.90, 0.91 |
| `create` | 0.90, 0.90, 0.90; 0.90, 0.89, 0.90 | 0.90, 0.89, 0.88; 0.90, 0.89, 0.89 | 0.90, 0.89, 0.89; 0.90, 0.89, 0.89 |

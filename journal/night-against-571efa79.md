# The night, small jobs and windows on 32 quiet cores

**Conclusion.** Against 571efa79, 1c3396e0 plays `night` on 0.79 to 0.84 of the CPU time, and its median small job waits 0.34 to 0.55 as long. The bytes are about the same.
On fast links it takes **4.8 to 5.4 times** plain DuckDB's CPU time, which misses the target of 2.5. With one seed of three, the slowest small jobs wait **13 s** around the faults.
A window with three partitions, and a small rollup through psql, miss their targets too.

## The question

The changes to [the kernel](kernel-cpu.md), [fixed costs](fixed-costs.md), [small jobs](short-way.md) and [windows](windows-by-range.md) were each timed on a few busy cores.
What do they come to on a quiet machine, in a whole night with its faults? They were measured together with every other change, so nothing here says what each gains alone.

## The method

The commits took turns, the older first, on a machine of 32 cores that ran nothing else (a virtual AMD EPYC with 128 GiB). Each pair played one fresh seed, with no warm-up. No run was repeated or left out.
These are the steps of `bench/run`, taken apart so that both commits read the same files:

    bench/make.py night IN --seed N --speed 1       # and then --speed 40
    braid lab run IN --out OUT --timeout 150s
    bench/judge.py IN OUT && bench/waits.py OUT

1c3396e0's `bench/duck` generated and judged, and the judge had 16 workers. All twelve nights had `jobs=200 bad=0`.
As [before](cost-of-the-five-rules.md#the-method), 571efa79 was patched to read its CPU meter before the lab kills a site at the end. It still misses the tasks of the nodes that faults kill, so its `cpu_s` is somewhat low.
*The machine's CPU* does not depend on that meter. It is the busy time in `/proc/stat` over all of `lab run`, with starting, loading, the emulated links and fetching.

Plain DuckDB ran the same 200 queries on the same files. It had one process of one thread for each kind of job, three at a time, and wrote each answer as Parquet with zstd at level 1.
It ran after each pair, at the same time as `trips.py` and `shapes.py`. The three were pinned to 6, 14 and 12 separate cores.

## Every night

Each cell is 571efa79, then 1c3396e0. Times are in seconds. The slowest 1% is two of the 150 small jobs. Bold figures are worse than the older commit's.

| Speed | Seed | Ideal | Makespan | `cpu_s` | Of it, tasks | The machine's CPU | MB on the links | Loading |
|---|---|---|---|---|---|---|---|---|
| 1 | 884201 | 46.6 | 40.2, 34.1 | 837, 675 | 469, 332 | 1,135, 904 | 908, 845 | 30.1, 17.4 |
| | 884202 | 78.4 | 48.7, 42.5 | 837, 664 | 420, 313 | 1,109, 864 | 877, **893** | 20.9, 11.8 |
| | 884203 | 29.0 | 32.6, 30.8 | 670, 564 | 341, 279 | 919, 769 | 978, 957 | 24.1, 10.3 |
| 40 | 884201 | | 32.6, 30.5 | 600, 428 | 314, 211 | 881, 639 | 1,499, 1,490 | 21.1, 17.1 |
| | 884202 | | 34.9, 34.5 | 578, 452 | 278, 212 | 830, 659 | 1,562, 1,447 | 13.8, **14.5** |
| | 884203 | | 31.4, 30.4 | 565, 406 | 279, 192 | 819, 598 | 1,389, **1,540** | 22.5, 14.6 |

| Speed | Seed | Small jobs' median | 95th percentile | Slowest 1% | The slowest around the kill | The pause | The wipe |
|---|---|---|---|---|---|---|---|
| 1 | 884201 | 3.8, 2.0 | 6.1, 3.9 | 7.0 and 7.0; 4.2 and 4.6 | 7.0, 4.6 | 7.0, 4.2 | 5.4, 1.6 |
| | 884202 | 2.9, 1.6 | 12.7, 8.6 | 14.3 and 14.4; 12.6 and 12.8 | 5.4, 4.0 | 14.4, 12.8 | 14.4, 12.8 |
| | 884203 | 3.5, 1.2 | 6.0, 2.4 | 6.5 and 6.5; 2.8 and 3.1 | 6.5, 3.1 | 6.0, 2.6 | 5.1, 1.0 |
| 40 | 884201 | 4.6, 1.6 | 7.0, 3.7 | 7.4 and 7.5; 4.3 and 5.0 | 7.4, 5.0 | 7.5, 3.8 | 3.6, 1.5 |
| | 884202 | 3.2, 1.7 | 10.1, **12.5** | 13.4 and 13.5; 12.8 and 12.9 | 6.4, 4.2 | 13.5, 12.9 | 13.5, 12.9 |
| | 884203 | 2.3, 1.1 | 3.8, 2.6 | 4.2 and 4.3; 3.1 and 3.2 | 4.0, 2.3 | 3.8, 3.1 | 3.1, 1.4 |

| Seed | Plain DuckDB's CPU | `cpu_s` at speed 40, over it | Time that the virtual CPUs waited for the host's, in the whole turn |
|---|---|---|---|
| 884201 | 89.2 | 6.7, 4.8 | 246, 66 |
| 884202 | 84.3 | 6.9, 5.4 | 4, 3 |
| 884203 | 85.3 | 6.6, 4.8 | 23, 3 |

## How to read them

- **The CPU gain shows in all six pairs, by both meters.** At speed 40 the ratio is 0.71 to 0.78 by braid's, and 0.73 to 0.79 by the machine's.
  The host slowed 571efa79's first turn, so that pair flatters the newer commit. The second pair was the quietest, and gives 0.79 at speed 1 and 0.78 at speed 40.
- **A faster kernel alone cannot be expected to reach 2.5.** At speed 40 the tasks take 2.3 to 2.5 times plain DuckDB's time, and all that is not a task takes 2.4 to 2.8 times.
- **Makespans near 30 s say little,** since jobs arrive for that long. That is also why seed 884203 ends at 1.06 times its ideal.
- **The tail of seed 884202 has hardly moved.** Its slowest small jobs were under way around both the pause at 20 s and the wipe at 30 s. They wait as long on links that are 40 times as fast,
  which points to a fault's timeout and not to the links. The logs were not kept, so the cause is unknown.
- **Loading is not a fair comparison.** The older commit always loaded files that had only just been written.

## Small jobs on an idle cluster

Only 1c3396e0 ran. Each cell has the median over seven sites for each of the three seeds, and then the slowest of those 21 jobs. Every answer was right.

    bench/trips.py --seed N --ways submit sql psql create --queries rollup top join

| | `braid submit --wait` | `braid sql` | psql | `CREATE TABLE` in `braid sql` |
|---|---|---|---|---|
| `rollup` | 0.90, 0.88, 0.89; 0.91 | 0.97, 0.98, 0.99; 1.00 | **1.06, 1.05, 1.08**; 1.12 | 0.89, 0.90, 0.90; 1.09 |
| `top` | 0.90, 0.88, 0.88; 0.91 | 0.98, 0.98, 1.00; 1.01 | 0.91, 0.90, 0.92; 1.10 | 0.89, 0.89, 0.90; 0.93 |
| `join` | 0.89, 0.89, 0.90; 1.10 | 0.98, 0.99, 0.98; 1.01 | 0.91, 0.91, 0.91; 0.93 | 0.88, 0.88, 0.90; 0.90 |

The bold medians miss 1.0 s. The rollup is the first query that psql sends to each site, so the miss may be a cost of the first connection. That was not tested.

## Windows

Only 1c3396e0 ran, three times on the same rows. Every answer was right.

    bench/cliffs/shapes.py 50 window_many window_few window_none

| Partitions | Seconds | Over the first row (target 2) | CPU seconds | MB on the links |
|---|---|---|---|---|
| Many | 7.1, 6.9, 7.0 | | 36, 34, 36 | 153 |
| Three, with `lag` of a string | 17.2, 18.0, 18.5 | **2.4, 2.6, 2.6** | 98, 94, 104 | 353 |
| None | 10.1, 9.0, 9.8 | 1.4, 1.3, 1.4 | 54, 50, 52 | 53 |

## The figures that these replace

The docs gave the small jobs of `night --scale 2` at 7ac5cb8. The scale and the seeds differ, so do not compare them with those above.

| Seed | Median | 95th percentile | Slowest 1% | The slowest around a kill, a pause, a wipe |
|---|---|---|---|---|
| 9701 | 2.8 s | 4.7 s | 5.3, 5.8 s | 5.8, 4.6, 3.1 s |
| 9702 | 2.7 s | 4.9 s | 5.3, 5.5 s | 5.5, 4.9, 3.6 s |
| 9703 | 2.9 s | 4.7 s | 5.2, 5.2 s | 5.0, 5.2, 4.6 s |

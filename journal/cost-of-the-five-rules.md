# What the five rules cost

**Conclusion.** No cost shows above the noise. Three pairs of runs cannot rule out a few percent of CPU, or a tenth of the small jobs' wait.

## The question

Between 571efa79 and 2f38a6f7 we changed [how loads are recorded](debts.md), [how jobs are pinned](provisional-pins.md), [the codec](formats.md) and [DuckDB](duckdb-2.0.1.md).
All four lie on the path of every load or job. They were measured together, so nothing here says what each costs alone.

## The method

The commits took turns, the older first, on a machine of 32 cores that ran nothing else (a virtual AMD EPYC with 128 GiB). Each pair played one fresh seed, with no warm-up.
Both used 2f38a6f7's `bench/duck` to generate and to judge. All twelve runs had `jobs=200 bad=0`, and no node crashed.

    bench/run night --seed N --scale 1 --timeout 5m --keep RUN && bench/waits.py RUN      # and then backlog

571efa79 was patched to read its CPU meter before the lab kills a site at the end. It still misses the tasks of the nodes that faults kill, so its `cpu_s` is somewhat low.

## Every run

Each cell is 571efa79, then 2f38a6f7. Times are in seconds.

| Scenario | Seed | Ideal | Makespan | `cpu_s` | MB on the links | Small jobs' median | Their 95th percentile | Loading | Starting |
|---|---|---|---|---|---|---|---|---|---|
| `night` | 863101 | 64.7 | 59.6, 40.8 | 962, 834 | 913, 819 | 5.8, 2.8 | 9.7, 4.3 | 30.1, 22.9 | 4.6, 4.1 |
| | 863102 | 70.7 | 48.0, 45.0 | 856, 834 | 1,049, 988 | 4.2, 3.7 | 11.7, **12.9** | 31.2, 30.9 | 5.0, 5.0 |
| | 863103 | 81.3 | 52.1, 53.0 | 871, 906 | 893, 854 | 3.0, **3.5** | 6.9, **8.4** | 17.4, **28.0** | 4.7, 4.1 |
| `backlog` | 863101 | 253.7 | 127.7, 126.8 | 1,096, 1,025 | 794, 780 | 17.3, 11.9 | 23.0, 19.3 | 25.2, 20.1 | 4.1, 4.5 |
| | 863102 | 276.3 | 117.7, 120.8 | 998, 1,014 | 863, 871 | 11.7, 12.3 | 16.1, 17.4 | 19.8, **24.1** | 3.7, **5.1** |
| | 863103 | 309.2 | 161.1, 162.5 | 1,077, 1,136 | 824, 795 | 12.3, 10.9 | 20.3, 19.4 | 27.1, 26.9 | 4.7, 4.8 |

The host measured each turn too: both scenarios, with their generating, loading and judging. Its CPU figure does not depend on braid's meter.

| Seed | Wall time | CPU | Time that the virtual CPUs waited for the host's |
|---|---|---|---|
| 863101 | 476, 409 | 5,537, 4,978 | **2,140**, 276 |
| 863102 | 413, 410 | 4,951, 4,853 | 207, 144 |
| 863103 | 456, 468 | 5,176, 5,270 | 7, 233 |

## How to read them

- **The first pair is no gain.** The host starved 571efa79 in that turn, and its night's scans took 251 CPU seconds, against 150 to 171 in its other five runs.
  In the other two pairs the host's CPU figure moved by -2% and +2%, the makespans by -6% to +3%, and `cpu_s` by -3% to +5%.
- **The bold cells are over 10% worse, and none is so in all three pairs.** 571efa79 alone took 17 to 31 s to load the same amount of data. Over six runs the medians of loading are 26.2 and 25.5 s, and those of starting are both 4.7 s.
  The third night's small jobs waited half a second longer. That pair had the quietest turn of 571efa79, and most kinds of task took 3 to 9% more CPU at 2f38a6f7, which points to the host. It does not prove it.
- **No kind of task stands out.** In the last two pairs the scans, which are the largest part, took 627 CPU seconds at 571efa79 and 605 at 2f38a6f7. In two of the latter's nights `deliver` and `rebuild` took 3 or 4 CPU seconds more each (16 to 22%), and ran 7 to 28% more often.

## Small loads

This is weaker evidence: two pairs, on three cores of a busy machine, with 60e9ed50 as the newer commit. A third pair was stopped for lack of time.
Three sites of one node, 50 ms apart, took turns at 200 loads of one hourly CSV of 1,000 rows. Each time includes starting `braid lab exec`.

| Pair | Median load | 95th percentile | The nodes' CPU | The clients' CPU | MB on the links |
|---|---|---|---|---|---|
| 1 | 1,004, 988 ms | 1,139, 1,086 ms | 61.9, 59.2 s | 50.0, 46.0 s | 4.19, 4.10 |
| 2 | 1,056, 1,000 ms | 1,137, 1,093 ms | 68.6, 61.6 s | 54.4, 46.9 s | 4.28, 4.14 |

A small load is no slower. Every load succeeded, but **the rows were not checked**: 200 loads left the third site without the last hour, so at both commits the closing query rightly waited for it.

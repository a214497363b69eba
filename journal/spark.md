# Against Spark

**Question.** Is braid at least five times faster than Apache Spark on `common-keys` and `night`, over the same links?

**Yes, in one pair of runs each,** at scale 1 and with every answer right. Both engines shared the machine with other labs (a load of 50 to 85).

| Scenario | Seed | Spark | braid | Ratio |
|---|---|---|---|---|
| `common-keys` | 9101 | 331.4 s | 24.4 s (`2c3af94`) | 13.6 |
| `common-keys`, at a load under 30 | 1 | 293.8 s | 32.1 s (`b84cf4e`) | 9.1 |
| `night` | 9201 | 296.5 s | 33.4 s (`9f03512`) | 8.9 |

Everything below was measured earlier, on a machine at a load of 100 to 640. There braid was only 1.2 to 3.6 times faster, and twice did not
end within 240 s: it needs processors to fill the links, and Spark mostly waits for one link.

    bench/spark/run common-keys --seed 1 --scale 1
    bench/run common-keys --seed 1 --scale 1

## The set-up

Spark 4.3.0 on Java 17 runs as one standalone cluster, a [guest of the lab](../bench/lab.md#guests): the same namespaces, links, link
events, counters, clock and judge. Each site has one executor with as many task slots as braid has there (35 in all). The driver is at
the best connected site. Every job has a fair-scheduler pool of its own. One expression needed translating, `epoch(a - b)`.

**Spark gets for free:**

- Any task reads any site's files from the local disk. Its links carry only the shuffle; a real cluster would also fetch input.
- It writes one copy, unsynced, to a folder that all sites share. Braid syncs two copies at two sites, and the second crosses a link.
- No node fails, and no site is lost at the end. Braid's night has four faults. Nothing is encrypted.
- Starting, listing the files and a warm-up query on each table are not timed. Jobs are submitted at the driver, not at each site in turn.
- Two joins have hand-written broadcast hints.

**Spark is handicapped by:**

- Half of braid's memory: 1 GiB a slot, and 512 MiB an executor. Seven heaps of 13 GiB did not fit beside other work.
- Small data. Its fixed costs for each task and stage weigh more than they would at 60 TB, and its compiler is only partly warm.
- Not knowing where a file lies, so its first aggregation gains nothing from a site's rows sharing keys.
- Ten minutes of tuning, under that load. An expert would find more.

## Results

Single runs on 32 cores, with the load average that other work caused. The kernel shared the processors equally among login sessions, so a
whole lab got little: braid's runs had 1.7 to 4.1 cores on average.

| Scenario | Seed | Scale | Ideal | Spark | Load | braid | Load | Ratio | MB on links: Spark, braid |
|---|---|---|---|---|---|---|---|---|---|
| `common-keys` | 1 | 1 | 36 s | 330 s (a, b) | 228 | 92 s (c) | 140-240 | 3.6 | 1,644, 1,413 |
| `common-keys` | 2 | 1 | 22 s | 444 s | 400 | 185 s | 280-440 | 2.4 | 1,663, 1,644 |
| `common-keys` | 1 | 0.2 | 7 s | 89 s (b) | 148 | 72 s | 400-420 | 1.2 | 327, 406 |
| `night` | 1 | 1 | 42 s | 790 s | 398 | not run (d) | | | 1,785 |
| `night` | 2 | 0.4 | | 268 s (a) | 257 | 118 s (a) | 100-330 | 2.3 | 764, 561 |
| the same, braid again | 2 | 0.4 | | | | over 240 s (e) | 240-640 | under 1.2 | 574 |
| `night` | 1 | 0.2 | 29 s | 215 s | 378 | over 240 s (e) | 380-530 | under 0.9 | 376, 456 |

The judge found `bad=0` in each run, except for (a) and (e).

- (a) Every job finished, but the answers are unchecked: the judge died of a race in building its DuckDB, mended in `3e94bea`.
- (b) With 35 map tasks, the default, in place of tasks of 32 MB.
- (c) The links stood idle for 20 s, in a minute when other work had nearly filled the disk.
- (d) It would not fit the disk that was left: `common-keys` at scale 1 had 14 GB in braid's folders for 1.6 GB of input.
- (e) Stopped at the timeout with 196 and 197 of 200 jobs finished, having had 442 and 410 s of CPU. Not judged.

Spark's side was `64afdc9` to `f90a12d`, which differ in the map tasks' size and the heaps. Braid was `05448ba` for (c) and the
first night at 0.4, `ed808db` for the second, and otherwise `3e94bea`. In that first night small jobs waited 101 s at the median on Spark, and 16 s on braid.

**What an idle machine might show.** Braid took 35.4 s for the first row [when the machine was quiet](second-copy.md), and
[41.0 s](night-order.md) for the night at scale 1 under lighter load: 9.3 and 19 times less than Spark took here. Spark would gain from a quiet machine
too, but probably little in `common-keys`. Its busiest link needed 76% of the run just to carry its bytes (67% with seed 2), which is 251 s,
or 7.1 times braid's quiet run. In the night no link was busy for more than 35% of the time, so Spark might gain much there.

**Where the difference lies.** Not in the bytes, which are alike, although braid's include relays and a second copy. Spark sends
each shuffle block over the direct link, so a link of 1 or 2 Mbps sets the time while the mesh as a whole is 5 to 8% used. In the
night, Spark's small jobs (403 s at the median, at scale 1) probably wait for slots that reducers hold while they fetch.

## Settings that were tried

All on seed 1 at scale 0.2, with zstd and adaptive execution. [spark.conf](../bench/spark/spark.conf) has those that were kept.

| Scenario | Settings | Result |
|---|---|---|
| `common-keys` | about one reducer a slot, 3 s of locality wait, one connection a pair, no shuffle service | 117 s |
| | reducers of 4 MB, no locality wait, eight connections, the shuffle service (**kept**) | 89 s |
| | the same, with eager speculation | 86 s, and 18% more bytes; within the noise |
| `night` | 35 map tasks for every scan | 79 jobs done after 94 s; stopped |
| | map tasks of 32 MB (**kept**) | 150 jobs done by then; 215 s |
| | the same, with four tasks a slot (`spark.task.cpus=0.25`) | 41 jobs done by then; stopped. It needs processors, so try it again when idle |

**A wrong guess.** Spark's runs seemed cheap to run side by side, since they wait on links. Three nights at once took 73 GB of
memory. Hence a heap sized for each site, and a small young generation.

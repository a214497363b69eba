# Following drift, at the benchmark's speed and at the real one

All runs are single ones, on 32 cores shared with other work (a load of 50 to 150).

## `drift`

    BRAID_LOG=debug bench/run drift --seed 2 --keep RUN && bench/moved.py RUN

| Seed 2, ideal 21.6 s | Over ideal | MB | Work left the fallen links | Grown links were filled | Sent again |
|---|---|---|---|---|---|
| `723b2ec` | 1.75 | 1,219 | | | |
| `458b7b4`, before its rebase | 2.24 | 1,195 | 2.3 (3.3) s | 3.5 (8.0) s | 0.7% |
| `1faccd8` | 2.23 | 1,394 | 2.5 (3.1) s | 3.0 (4.0) s | 0.5% |
| `1faccd8`, `no-rematching` | 2.13 | 1,203 | | | |
| `1796ffc` | 2.31 | 1,418 | 2.4 (3.8) s | 3.0 (8.0) s | 1.0% |
| `1796ffc`, `no-early-start` | 1.88 | 1,237 | 2.5 (3.7) s | 2.0 (6.0) s | 0.4% |

Times are the median (worst) of 13 or 14 links. Work leaves every fallen link within 5 s. A link that grew while idle must be found by a probe, and the last
of them took up to 8 s, although a site now probes as soon as one of its links falls (`83c00ed`). Another 1% of the bytes were transfers given up halfway.

**Why seed 2 is the worst.** At 20 s Hamburg's links fall from 129 to 36 Mbps in all, and the ideal ends 1.6 s later. So each second that they
are not full before the fall costs 3.6 s after it, and they are not full for the first 6 to 10. Nothing that happens after the fall can win that back, which
is why rematching gains so little here. The early start makes it worse: with keys in common, a site's head and its rest repeat each other's keys.

In the simulator (`9f3409b`), seeds 1 to 12 took a mean of 0.89 times their ideal, seed 2 being the worst at 1.28. With `no-rematching` they took 2.6 (1.6 to 7.0).

**A mistake of mine.** In the run at `1faccd8`, one link kept 30 s of work while the others idled. Its rate had dipped for a moment 15 s before it fell, and the
[gauge](flapping.md) took dip, recovery and fall for a flap, and held the old mean for 20 s. The simulator's rates have no such hiccups. Since `1796ffc` the
halves of a flap must be of like length, or keep coming, and the mean is dropped when a half outlasts the one before.

## At real speed

`bench/run real-drift`: three sites, 5.5 GB of partials in rows of 2 kB, and Hamburg's link to Chicago falling from 1 Gbps to 200 Mbps halfway.

| Scenario | Commit | Ideal | Makespan | Over ideal |
|---|---|---|---|---|
| Hamburg has an uplink of 1 Gbps, and 800 Mbps to Osaka | `1faccd8` | 39.6 s | 48.0 s | **1.21** |
| the same, `no-rematching` (which also has no early start; rows not judged) | `9f3409b` | 39.6 s | 135.3 s | 3.4 |
| the first try: no uplink, and 700 Mbps to Osaka | `4d4f365`, before its rebase | 28.9 s | 53.4 s | 1.85 |
| the same, with 4% more rows and the early start (rows not judged) | `cf51a8e` | 30.5 s | 53.8 s | 1.76 |

**The scenario was changed after the first one missed,** so both are shown. In the first, Hamburg's links together halve, and as in seed 2 all that is lost
before the fall counts double: packet headers (5%), a first piece at 2.5 s and 2 s to publish would alone make 1.33. In the second the fall costs the ideal
nothing, so it measures the rematching and not the start.

**What real speed found.**

- *Batches were counted in rows.* A quarter of the data made four map tasks for 48 slots. A wide row now counts as several (`4d4f365`).
- *The model believed that every copy is packed.* On links of 700 Mbps the driver does not pack, since processors are scarcer there. So reducing at Hamburg looked
  cheaper than it was, and Hamburg sent 9% more than its own pieces. The model now knows which links are plain (`9f3409b`).
- *Processors keep up, barely, and only with wide rows:* 90 to 125 CPU-seconds for each GB of partials, so about 12 cores for each Gbps. A profile showed
  no one cause: a third is copying memory, and a third is the operating system. The benchmark's narrow rows cost three to four times as much for each byte.

# The predictor: real stages, measured costs, and nights of terabytes

Every figure here is **simulated** unless it says real.

**In short.** It predicted 40 of 43 real runs within 20%, and is more often too hopeful than not. The 5 TB exchange plays whole, in 0.51 to 0.81
of its ideal. The reference night takes 1.7 hours at full size, **for one seed only**; with a twentieth of the data, three seeds take 2.1 to 2.6.

## Problem

The first predictor played each job as one stage of toy rows, with the judge's sizes and one cost for each sort of task. It was 28% too slow for
`skew` and 94% for `night` ([scale.md](scale.md)), and the two large runs fitted only with a 100th to an 840th of their data.

## Options

| | What it would know | Why not |
|---|---|---|
| fit the old costs again | | the error was mostly bytes that the planner saves, which no cost can express |
| run the real planner on enlarged statistics | the plan at any size | its sizes are guesses, which it corrects from real rows; and nothing of what SQL costs |
| **record a real run, and enlarge it** (`6de8698`, `29e885f`) | each stage as planned, and what it read, wrote and cost | the plans are those of the recorded size |

Only the last was built.

## How it works

At debug level a node logs each plan, layout and task, with the kernel's own processor time (`8105c55`). `bench/model.py` turns those logs into a profile
for any seed and scale, and `sim/profile` plays the planner and the kernel from it. The deciders are the real ones.

- **A job** is played by a recorded job of its kind. For each stage the profile has each site's bytes after the map and after combining, how they lie over
  the keys, which sites have keys in common, the size of the parts, and what packing saved.
- **Growth.** With one run everything grows with the data. With two, each stage grows by the power that they show, so 5,000 routes stay 5,000.
- **A file's hash is its content:** its sites, its stretch of keys and its bytes. The model remembers nothing, and a rerun gives the same file.
- **Samples** are made up so that the real `sample` package finds the recorded sizes and overlaps in them.
- **A task** costs its stage's measured time for each task and byte. What nodes use besides was 23 to 29 ms a task in five real runs of different sizes, and is
  charged so. Tasks slow down when more run than a machine has cores.
- **Disks and the network inside a site** are queues, with a cost in processor time for each byte ([locality.md](locality.md#the-simulator)). The comparisons below were made before that.

It leaves out: the deciders' own time; memory; probes and control traffic; how long a link takes to find its rate again; and
that a batch of 16 million rows may cost more for each row than one of half a million.

## Is it right?

The simulator is `2c3af94`. No run below was a profile or was used to build the model. The profiles are the runs of seed 9101 (`common-keys` also for `drift` and `uplink`),
and `night` seed 9201 at scales 1 and 2 for all that has its jobs. Most real runs shared the machine with others, at a load of 60 to 106.

    bench/model.py NAME DIR --seed N --scale X --run RUN@1 && braid lab predict DIR --cores 32

| Real runs | Real, s | Error of each prediction, % |
|---|---|---|
| `common-keys`, seeds 9102 to 9105 | 30, 30, 31, 35 | -15, +1, -17, -8 |
| the same with `--placement single` | 214, 176, 333, 247 | -3, -1, -4, -4 |
| `scattered-keys` | 49, 56, 59, 61 | 0, **-20.5**, **-32**, +1 |
| `regional-keys` | 51, 55, 50, 62 | -6, -17, -19, -5 |
| `uplink` | 50, 58, 44, 67 | -9, -11, 0, -13 |
| `drift` | 35, 44, 35, 44 | -12, -12, -18, -12 |
| `skew` | 59, 65, 62, 62 | +2, -7, -3, -4 |
| `joins` at scale 3, seeds 9301 to 9305 | 25, 23, 24, 28, 25 | -3, -4, -15, -19, -10 |
| `night` at scale 1, seeds 9401 to 9403 (`8fdf0b2`, on a machine of its own) | 57, 37, 35 | -9, -9, +14 |
| `night` at scale 2, seeds 9202 to 9205 | 56, 53, 72, 113 | +6, +8, **-25**, -8 |
| [250 nodes on separate machines](thousand-machines.md) (`--cores 4 --nodes-per-machine 8`) | 114 | +4 |
| 1,000 nodes, twice | 116, 108 | -5, -4 |

In the first two runs on separate machines the links changed 5 to 8 s late, so the predictions moved those events by 8 s. A dark minute is most of all three, and is easy to predict.
I did not look into the three misses; in the two larger ones the real links carried 14 to 19% more than the model's. Bytes are too low in general: by up to a fifth for
rollups and nights, and by a third for `joins` and for `single`.

**Earlier, and worse.** The first version (`29e885f`), with profiles from an overloaded machine, was within 7% of three quiet nights at scale 2,
but 41 to 65% too slow for `joins`. It was 29 and 30% too hopeful for the first runs on separate machines, though only 9% for the quarter that had no outage. So the
miss came with the outage, and the larger run also had a link idle by a bug that the model lacks.

## The two large runs

Both have 1,000 nodes of 8 cores, real link speeds, and the deciders of `8241ddb`. To fit, those decide only once in a `--step`, which counts against braid.
The simulator is checked on nothing over 100 GB, so all this is extrapolation.

The commands below need nothing but the repository. They enlarge three real runs of seed 21 at `a7dfca9`, on a busy machine, which `bench/record.py` keeps in
`bench/recorded` (550 KB): `common-keys` at scale 0.5, and `night` at scales 0.5 and 1. For the nights braid was built with `maxWholeRows` at 6,000, so that the planner
chose as it would for terabytes. "Earlier" is the same seed at `2c3af94`, from other recordings and through a harness, neither of which was kept.

**The exchange, whole.** Each run takes 10 to 14 minutes of one core, with `GOMEMLIMIT=11GiB`.

    bench/reference.py exchange DIR --seed N && braid lab predict DIR --step 1s

| Seed | Links change at | Ideal | Simulated | Ratio (target 1.1) | On the links | Earlier |
|---|---|---|---|---|---|---|
| 1 | 3,120 s | 6,236 s | 3,174 s | 0.51 | 6.0 TB | 3,148 s |
| 2 | 1,810 s | 3,619 s | 2,693 s | 0.74 | 5.5 TB | 2,549 s |
| 3 | 2,950 s | 5,909 s | 4,802 s | 0.81 | 5.7 TB | 4,773 s |

The ideal neither merges on the way nor packs the second copy, which is how braid gets under it. The change comes at half the *ideal* time, so in seed 1 braid had all but
finished, and that row says little about drift. With the change halfway through braid's own time, and a tenth of the data, seed 1 took 554 s against 784 s: 0.71 (`2c3af94`).

**The night, at a twentieth.** The data and the times of jobs and faults are divided by 20; nodes, links, splits, round trips and timeouts are not. So each fixed delay weighs
twenty times too much, while the leads have a twentieth as much to keep. Each run takes 5 to 8 minutes.

    bench/reference.py night DIR --seed N --shrink 20 && braid lab predict DIR --step 500ms

| Seed | Simulated | Times 20 (target 6 hours) | On the links, times 20 | Earlier |
|---|---|---|---|---|
| 1 | 387 s | 2.1 hours | 8.0 TB | 393 s |
| 2 | 377 s | 2.1 hours | 7.1 TB | 387 s |
| 3 | 473 s | 2.6 hours | 9.0 TB | 475 s |

The last job is submitted after 1.7 hours. Seed 2 took 398 s with the deciders of `2b7306e`.

**The night at full size** plays on two cores, in 32 GB:

    bench/reference.py night DIR --seed 2 && GOGC=300 GOMEMLIMIT=34GiB braid lab predict DIR --step 1s

Seed 2 (`8241ddb`) ended after **6,176 s, or 1.7 hours,** as soon as its last job was in, with all 200 finished and 6.4 TB on the links. That took 48 minutes. The median job
waited 68 s. For half an hour jobs piled up, to 47 at once, and then cleared; I did not look into why.

**Seeds 1 and 3 were given up** (`2377067`). After 18 minutes both had reached the limit of 34 GiB and neither had played ten minutes of the night, on a
crowded machine. Whether their early jobs need more memory, or the later deciders do, is not known.

## Bottlenecks

Found with CPU profiles of the full-size runs, after [the rounds of cuts](terabytes.md). All but the first two are in braid itself.

| | What | Share of the simulation | Done |
|---|---|---|---|
| 1 | Each simulated node kept 1,024 marks for every batch, though its lead keeps 64 | 1.6 of 6 GB | `e0743d2` |
| 2 | A simulated node went through all its labels for each discard | 14% | `b75cf64` |
| 3 | A lead looked a task's history up again for each offer of a slot | 5%, and as much to list what is wanted | once a plan (`14f6137`) |
| 4 | For each batch, a plan looked up every part of the wholes that it reads | 67% while a sieve was in use | once a plan (`f12c51c`) |
| 5 | Each plan looked up each batch's output, though nothing had happened to it | 11% | `f12c51c`, `4665904` |
| 6 | Two maps were nearly empty, but had once held every split or every group. A Go map never shrinks, and going through one costs what it once held | 10% and 4% | they are made anew (`81efdbf`) |

**Where it moved.** Most of the time is cache misses in the leads' catalogs, and garbage collection; then `place.Solve`, some
40 ms a second for each large stage under way. At every sweep `Lead.Release` sorted all the files of each finished job again, which was 11% late in the full night; it now [only walks them](tidying.md).

## Wrong guesses

- I expected the night's plans to hold at full size. They do not: a sieve of 2 GB is too large for each task, so the planner sorts 4 TB of scans inside their
  sites in its place. The first full-size run gave every map task a whole of many parts, which showed bottleneck 4 but was no real plan.
- I charged the nodes' own processor time in proportion to the kernel's. From a profile at scale 0.5 that made a night at scale 2 cost 1,680 s, where the real one took 919.
  By the task it is 1,310; the rest is that processor time itself grows on a crowded machine.
- A scan's window, taken from one job's few splits, was often zero. Now all jobs of a kind give it together.
- Huge pages for the simulator's heap: the machine had too few free to matter.

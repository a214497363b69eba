# The predictor: real stages, measured costs, and nights of terabytes

Every figure here is **simulated** unless it says real.

SUMMARY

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

It leaves out: the deciders' own time; disks, memory and the network inside a site; probes and control traffic; how long a link takes to find its rate again; and
that a batch of 16 million rows may cost more for each row than one of half a million.

## Is it right?

VALIDATION

## The two large runs

LARGE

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

**Where it moved.** No function is left above an eighth. Most of the time is cache misses in the leads' catalogs, and garbage collection; then `place.Solve`, some
40 ms a second for each large stage under way.

## Wrong guesses

- I expected the night's plans to hold at full size. They do not: a sieve of 2 GB is too large for each task, so the planner sorts 4 TB of scans inside their
  sites in its place. The first full-size run gave every map task a whole of hundreds of parts, which showed bottleneck 4 but was no real plan.
- I charged the nodes' own processor time in proportion to the kernel's. From a profile at scale 0.5 that made a night at scale 2 cost 1,680 s, where the real one took 919.
  By the task it is 1,310; the rest is that processor time itself grows on a crowded machine.
- A scan's window, taken from one job's few splits, was often zero. Now all jobs of a kind give it together.
- Huge pages for the simulator's heap: the machine had too few free to matter.

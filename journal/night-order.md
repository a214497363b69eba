# Who gets the slots during the night

This is the order among one user's equally urgent jobs. Users' shares and [pausing tasks](preemption.md) came later.
Groups that are under way, and large jobs' probes, [no longer have a turn of their own](fewer-statements.md).

**Problem.** Slots and links both went by priority, deadline, and then least work left. `bench/timeline.py` on `night`
(scale 1, seed 1) showed the links nearly idle for the first 18 s, and then the processors nearly idle for the last 12:

    map    | 33 31 21 13 21 16  7  6 10  9  3  0  0  0  0  0      tasks running, every 3 s
    MB/s   | 16  8  3  3  9  4 27 20 13 33 24 15 26 60 58 21

The job with the most bytes to exchange has, by that rule, the last claim on a slot. It was the last to be mapped, and then had
the links to itself. Least work first is right for the mean wait, but the night's number is the last job's end, and for two
machines in a row (processors, then links) that wants the link-heavy job first.

**Options.**

1. *Least work first, everywhere* (`4812898`): 46.3 s on a loaded machine, and 48.9 s on a quiet but slower one.
2. *Feed the links when they are hungry.* Not built: each lead would judge hunger by its own links, sites would map different
   jobs first, and every job waits for its slowest site.
3. *Small jobs; then tasks of groups that are under way; then the job with the most to exchange; then the rest by least work*
   (`b1e7613`). All leads see the same ranks, so they agree without talking. 41.0 s on the loaded machine. Small jobs waited
   4.0 s at the median, against 4.2 s.

**Chosen: 3,** within one priority and deadline, for slots only. Links still go by least work left. These are single runs.

**Where the bottleneck went next.**

- *The first combine.* In `common-keys` no link had a byte to carry until 6.5 s: map 2.9 s, cut 1.3 s, and 2.3 s for the first wave
  of combines. Making each slot's first task an eighth of the usual size (`ca690af`) brought that to 4.4 s.
- *Regional keys.* Every site combined in key order, so at first only one region's groups were whole, and the links ran at
  under half their rate for 10 s. A site now combines first the bands of which it holds little.
- *Processors.* With 35 nodes on 32 cores the night at scale 1 is bound by CPU for its first 30 s. A profile of all processes is
  flat: DuckDB 124 s, the codec 67 s, the system 123 s, of 470 s.

At scale 2 the small and medium jobs alone filled the slots for 30 s, so the largest job was mapped late after all, and the links
idled for 40 s of 84. What follows replaced rule 3.

## Quotas of time

**How it was measured.** The machine had a load of 60 to 200. With all 35 slots busy a real night got 19 cores at best, and later 10 to 14, so
real runs gave counts and processor time, and no usable makespan: seed 11 at scale 2 took 73.5 s before (`723b2ec`), and 98.8, 94.7 and 116.5 s
at three later commits, each more starved, with small jobs at 7.4 s and then 10.7, 8.4 and 9.3 s. The choices were made in the predictor,
from the profile of one of those runs. Every figure in the tables is **simulated**, for seeds 11, 12 and 13 at scale 2, and moves by about 3 s from one
commit to the next.

    bench/model.py night M --seed 12 --scale 2 --run RUN@2 && braid lab predict M --cores 32

Two things were wrong with rank. It counted only bytes to exchange, so a join that maps 280 batches for a sieve passed for small; and it
took every stage for small until its first report. It now counts unmapped batches, and the plan's guess up to 32 MiB. The oldest job's one
task in sixteen was far more than a sixteenth of the time, as its tasks are ten times a small job's. So both shares are now of slot-seconds,
which also works at a site of two slots (`1616a2e`).

| Share for the largest jobs | Makespan, s | Small jobs' median, s | 95th percentile, s |
|---|---|---|---|
| none: least work first (`622977d`) | 73, 87, 89 | 2.5, 3.0, 2.6 | 6.3, 5.3, 4.3 |
| a third | 66, 81, 76 | 4.6, 2.9, 3.4 | 7.2, 5.0, 7.0 |
| half | 63, 77, 74 | 4.7, 2.8, 3.6 | 7.1, 5.9, 7.0 |
| half, and a task beside the slots (`f6254eb`) | 64, 76, 75 | 1.9, 1.8, 1.9 | 6.3, 2.5, 4.1 |
| the same at `42c2f74` | 66, 76, 80 | 1.9, 1.8, 1.9 | 6.6, 2.4, 4.5 |
| 0.7 there (**two thirds was kept**) | 61, 76, 75 | 2.3, 1.7, 2.0 | 6.5, 2.8, 6.8 |

**Beside the slots.** The share looked like a plain trade of small jobs' waits for the night's end. But small jobs are only 8% of the kernel's
time. They waited because nothing is interrupted: three times over, for the slowest of seven sites to end a task of a second. So a node that
runs a large job's task takes one small task more, in a child of 256 MiB, and the system shares the core. A task gets one try there.

**Where it went next.**

- *The small sites' processors.* Lagos was busy from first to last while Hamburg idled, with 37 s of work a slot against 23. It has good
  links, so it merged and unpacked for everyone, and no driver knew of the others' tasks. Sites now post the length of their queue; placement
  counts what is over the average, and takes groups back from a site that is far behind (`622977d`). At first that changed nothing in the
  predicted night. At `f172c29` it was 63, 77, 71 s, and 78, 78, 85 s without.
- *Wholes.* A chaos seed (1000000239) ended too late, with 100 s of reduces queued on one slot. The queue mended that, and the seed failed again
  later. The deeper cause was 198 groups, each of whose reduces read a large whole anew. Such a stage now has fewer (`be2e302`): 409 s became 182.
- *A paused lead.* In the real runs the slowest small jobs all waited for one site of three nodes, whose lead was paused: 3 s to replace it,
  and then 50 jobs' maps on two slots. `bench/waits.py` shows the waits around each fault.
- *The links.* In the prediction the bottleneck site's links are full from about 18 s. Each job is placed by itself, so Osaka's are the limit
  for 40 s and Hamburg's after that. Placing large jobs as one might gain a tenth; it [gained less](one-market.md).

## Bursts, deadlines and the short path

- **A burst.** A site drives 32 jobs by priority, deadline and age, and 16 more whose plans look small, so those overtake in the queue too.
  `go test ./internal/node -run Burst -burst 2000` submits them at once to six nodes: all finished in 529 s under that load, no task failed,
  and no node with its children passed 700 MB (200 jobs: 451 MB).
- **Disks.** Nothing stopped every admitted job from being mapped before any had ended. Once scratch files have half the room, only one large
  job maps. The decider's test and chaos seeds from 3,000,000,000 cover that; no real disk was filled to try it. When one was, jobs deadlocked, and [this was replaced](scratch.md).
- **Deadlines.** The expected finish left out every exchange that was not laid out, so it said "now" until the map ended. It now adds them, from
  the maps so far or the plan's guess, over the sum of the links (`c3b5089`). For the sensor rollup, which ended at 72 s, it said 22 s at 7 s,
  44 at 19 and 53 at 26. It still errs early for a job that others keep from the slots, and far too late while one's map is starved.
- **An idle cluster,** seven sites at 200 ms, twelve small jobs over the data of scale 2, under load: 1.6 to 3.0 s, 2.5 at the median. Looking
  up a job's new name cost a round of consensus before the submission's own; for an administrator they now overlap (`f172c29`). Then 1.5 to 3.8 s
  at a load of 170. At a load of 50 (`1cd92af`) the median was 1.9 s and ten of twelve were within the target of 2 s; the others took 2.02 and
  2.7 s, that one being the cluster's first job. The two ledger writes are 0.8 s of it.

One real night ran on the final code, at scale 0.5 and a load of about 50 (seed 31, `1cd92af`): 41.1 s, 0.67 times its ideal, `bad=0`. Small jobs
waited 2.4 s at the median and 6.2 s at the 95th percentile; the slowest two took 10.2 and 10.4 s, and were under way at both a kill and a pause.

# Feeding the links from the start

**Conclusion.** The targets are missed. `backlog` takes **0.96 and 0.95** of 571efa79's time, and `hosting-backlog` **1.02**, where the target was 0.77.
Small jobs' median is **11 s** in all three, where it was 16, 14 and 11 s and the target was 5 s. With today's bytes, the links' optimum is itself 0.79 and 0.87 of 571efa79's time.
With no large job at all, the small jobs' simulated median is 9 s. So no order of work meets either target.

## The problem

In a run on five cores (`backlog` at scale 0.5, one node a site), the sensor rollup was fed at 0.4 s and laid out at 34 s. It has half of the night's bytes. Three rules worked against it.

- Once a site had counted a stage's batches, the plan's guess at its bytes was dropped. Until its first batch ended, the largest exchange ranked as a small job, among 150 others.
- Every large job had a claim on the links' two thirds of the slots, though one of them fills the links for a minute. The others only delayed the small jobs.
- Their queues together made a [long spell](small-jobs-at-size.md), in which brief jobs go before all large ones. This was read from the tasks' times, and not logged.

## What changed

The guess now stands until a batch has been mapped, and counts for up to 60 s, where it was 0.5 s. A large job loses its claim on the links' quota while larger ones have more seconds of work
than the site's slots need for all that is queued. Only jobs with that claim count towards a long spell. A job keeps its claim until it has finished a task, since its guess may be wrong.
It gets it back once later jobs have overtaken it for 10 s.

These figures are **simulated**, for `backlog` at scale 2 on 32 cores, seeds 5201 to 5204, and for `night` with seed 5211. The profile is that of the run above. The middle rows were switches, and have no commit.
The two changes were not measured apart.

| | `backlog`, s | Small jobs' median | Medium jobs' median | `night`, s |
|---|---|---|---|---|
| `bench/optimum.py` | 116, 104, 117, 107 | | | |
| Before | 133, 125, 129, 130 | 12.8, 13.8, 14.4, 14.8 | 40, 34, 33, 34 | 62.4 |
| Both changes, with no claim for unmeasured jobs | 135, 122, 131, 130 | 11.2, 11.6, 12.2, 12.7 | 35, 33, 31, 35 | 63.9 |
| That, with 0.95 of the slots for the quota | 133, 121, 126, 131 | 10.9, 11.6, 12.3, 12.8 | 40, 35, 29, 34 | 61.9 |
| **Kept** | 136, 122, 129, 133 | 12.0, 12.9, 12.3, 14.2 | 34, 28, 34, 35 | 60.5 |
| Before, with the small jobs alone (seed 5201) | | 9.0 | | |

So the rule takes 8% off the small jobs' median, and nothing off the night. The simulator fills the links within 2 to 6 s anyway.
Two real pairs on five crowded cores, with 0.95 of the slots and mostly unchecked answers, showed no gain: 90 s against 87, and 79 s against 74, the latter with 28% more CPU time for the same tasks.
The larger quota was dropped for that. The kept form was not timed on few cores.

## On 32 quiet cores

Each cell is 571efa79 and then this change, with all that lies between them. They are single runs in turns, and all had `bad=0`. The optimum is from the profile above, at four times its size.

| Scenario | Makespan, s | Optimum | MB on the links | MB in the first 20 s | Small jobs: median; 95th percentile | CPU, s |
|---|---|---|---|---|---|---|
| `backlog --scale 2 --seed 5202` | 131.8, 126.7 | 104 | 1,540, 1,515 | 88, 172 | 15.8, 11.0; 23.6, 18.0 | 1,615, 1,453 |
| `backlog --scale 2 --seed 5203` | 135.0, 128.9 | 117 | 1,359, 1,309 | 129, 166 | 13.7, 10.8; 18.8, 16.2 | 1,467, 1,380 |
| `hosting-backlog --scale 1 --seed 5202` | 130.2, **132.7** | | 485, **513** | 140, 152 | 10.9, 11.1; 24.7, 18.9 | 866, 902 |

571efa79's CPU meter reads low. I did not find why `hosting-backlog` sent 6% more. Its largest site's links were 96 and 97% full over the whole night, so only fewer bytes can shorten it.

## What is left

- In `backlog` the links are full from 9 to 11 s, where it was 12 to 17 s. No piece exists until every site has mapped its whole share. Mapping first a large job whose map is short might gain a few seconds, and was not built.
- The last 10 to 14 s are ragged, as before. In both seeds a node is wiped at 120 s, which falls just then. Without faults the small runs' tail was 4 s.
- The 150 small jobs alone took 115 CPU seconds at scale 0.5, of which their tasks had 25. A profile of the rest was flat.

**A wrong guess:** that orders and reports hold small jobs up on the slowest links. All 150 put 20 to 30 kB of them on a link.

# Taking slots back, and sharing between users

**Conclusion.** A task whose slot is owed to a more urgent job, or to another user, is paused with SIGSTOP. It is ended only when its node
needs the memory or the disk. Ending every such task was simpler, but made a simulated night of mixed priorities 38% longer, and a real job among
urgent ones ten times slower. Users of one priority share slots, links, the planner and the ledger's window equally: one job beside another user's
2,000 took 0.5 s, where it had taken 58 s. A night of one priority is as fast as before, and one of mixed priorities about 3% slower.
[docs/sharing.md](../docs/sharing.md) has the rules.

All real runs were on four cores of a shared, loaded machine. Every night is **simulated**, and all figures are single runs.

## Problem

Nothing was ever interrupted, so rank mattered only when a task ended. Beside one cross join, none of 30 jobs of priority 10 finished in 60 s
(issue 15). A mapper that loops or sleeps did the same. And no queue knew of users, so 2,000 jobs were 2,000 places ahead of the next analyst's one.

## Pause or end

Pausing keeps the work and holds memory. Ending frees memory and loses the work, so it needs some rule by which a long task ever finishes.
Both were built, with the same scheduler above them: pausing in `02f30e1`, and ending in `9f84be7`, which the next commit takes out again.

| | Neither | Pause | End |
|---|---|---|---|
| Real: a job of about 10 s, with an urgent one every 4 s | 13.8 s | 12.4 s | 106.5 s |
| the slowest of those urgent jobs (0.1 s alone) | 7.1 s | 0.5 s | 3.0 s |
| Reference night at a twentieth, mixed priorities: makespan | 381 s | 392 s | 541 s |
| its tasks' processor time | 325,566 s | 324,514 s | 450,051 s |
| `night` at scale 2, mixed priorities: mean makespan of seeds 11 to 16 | 87.9 s | 89.8 s | 92.9 s |
| its mean processor time | 1,936 s | 1,942 s | 1,996 s |

    go test ./internal/node -run XXX -bench ALongJob -benchtime 1x
    bench/reference.py night DIR --seed 2 --shrink 20 && braid lab predict DIR --step 500ms
    bench/model.py night DIR --seed 11 --scale 2 --run bench/recorded/night-0.5.xz@0.5 --run bench/recorded/night-1.xz@1 && braid lab predict DIR --cores 32

The nights have no priorities of their own, so for these rows small jobs were given 10 and medium ones 5. "Neither" is `06f687a`, and `8605089` for the real runs.

The small night hardly tells the two apart, because few of its tasks last two seconds. Real batches are far longer, and there ending threw away more than
a quarter of all the work done. **Pausing was chosen,** with ending as its fallback: while anything is paused, a node weighs its children ten times a second, and
evicts the largest paused ones when they pass its `memory`. The predictor has no memory, so its "Pause" is the best case and its "End" the worst. How often
a real night at full size would evict is not known.

Two more ways were not built. Lowering the hog's priority with `nice` keeps its memory too, and an unprivileged process cannot raise it again. A cgroup's
freezer is tidier than walking `/proc`, but needs a delegated cgroup, and a node should need no set-up.

## How an evicted task still finishes

With one slot and no memory to spare, "urgent jobs within 5 s" and "the long task finishes" cannot both hold. So the sixteenth that the oldest job already had
now also protects a task for a time slice, which doubles whenever an eviction shows it to be too short. A task of 30 s under urgent work without end then finishes
after 515 s, on its fifth try (`lead/schedule/testdata/slots/starving`). This is the one exception to the five seconds.

## What the plain night pays

| Makespan, s | Before | After (`8161bbd`) |
|---|---|---|
| Reference night at a twentieth | 384.2 | 383.7 |
| `night` at scale 2, seeds 11 to 16 | 77.9, 96.4, 102.5, 89.3, 73.3, 93.8 | 75.7, 93.0, 102.7, 90.1, 73.4, 94.8 |
| the same with its jobs dealt to ten users (`c202ec7`) | | 73.5, 88.0, 92.6, 81.8, 73.1, 82.7 |

Processor time moved by under 3% in each run of the first two rows. In seed 11 no task was paused at all. I expected ten users to cost the night its order of large jobs
first, and so its makespan. It ended sooner, but the median job waited 3.6 s in place of 2.6.

**With mixed priorities the night is about 3% longer,** though no more work is done. At `04b21d6`, which also has admission by bytes, I tried having work wait for a free
slot before it pauses anything, in the hope of winning that back:

| The wait | Reference night, mixed priorities | Its median job | Tasks paused in `night`, seeds 12 and 16 |
|---|---|---|---|
| for ever (no preemption) | 377 s | 13.3 s | |
| none | (392 s, above) | (12.4 s) | 187, 258 |
| 1 s (**kept**) | 395 s | 12.8 s | 46, 1 |
| 2 s | 398 s | 12.6 s | 20, 12 |

It did not. An earlier form of the wait gave 381 s, and I believed that for a while; the four nights with pausing average 392 s, and the two without 379 s. My guess, not checked, is
that the large jobs which feed the links now really do come last. The wait stays because it spares nine pauses in ten, and each pause may become an eviction. It costs the real
urgent jobs above: the slowest took 1.3, 2.5 and 1.3 s in three runs, and 2.4, 4.3 and 2.2 s with a wait of 2 s.

## One job beside 2,000

    go test ./internal/node -run XXX -bench Beside2000 -benchtime 1x

| The other user's job, on four slots | `8605089` | `04b21d6`, two runs |
|---|---|---|
| alone | 0.10 s | 0.10, 0.18 s |
| a second after the 2,000 began to arrive | 57.9 s | 0.13, 0.51 s |
| the worst of ten more, once all were in | (all had ended) | 0.50, 0.30 s |

In the second run 1,433 jobs were still unfinished after the last of the ten. The gain is that of all the queues together, admission among them; they were not measured apart.

- **Slots** go to the user who holds the fewest, as in Spark's fair scheduler, and a six-second average breaks ties. Sharing by accumulated time alone would leave
  a user who has had the cluster to itself with nothing, for as long as a newcomer takes to catch up.
- **Links** use start-time fair queueing over bytes, so a user with small files loses nothing to one with large ones.
- **The planner and the ledger's window** serve users in turn, with one spare place for a user who has none. Otherwise three slow plans would stop everyone.

## What failed

- **Doubling the slice for every turn.** A hog that is evicted at each turn earned 4, 8 ... 128 s of a site's only slot, while another user waited. The simulator found it in
  10 of 5,000 seeds. Outside the sixteenth, a long slice now holds only against a job that needs long slices itself (`fca934e`).
- **Protecting a task only if the quota had started it.** Between brief urgent jobs the long task always found a free slot by itself, so was never protected, and never finished.
  The quota now takes on such a task while it runs, and goes round its claimants in order (`fca934e`).
- **Racing stragglers only on idle slots.** A hog leaves none, so a task on a slow node held its job for four minutes (one seed in 5,200). A race may now take a stalled job's slot.
- **I thought that only tasks took slots.** Listing an attached table does too, and comes before its job has any claim on one. It may now use the slot beside the others (`e3b830e`).

One more seed in 5,200 (4201) failed through the test's own fault: a slowed node, alone at its site, took longer over one task than the trial allows for everything.
Such a task is now drawn at most 3 s longer. The first change left it out altogether, and the review found that weaker than it need be.

With `preempt` taken out, 15 of the first 20 seeds of `TestHogs` fail.

## Not done

A job that reads another's output does not lend it its priority. Shared maps need no such thing, since only finished ones are shared.

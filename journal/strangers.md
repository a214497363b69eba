# Workloads that braid was not tuned on

**Problem.** `bench/run strangers` took 1.8 to 6.1 times its ideal, where the night takes less than one. The guesses were round trips of
600 ms, few slots, and a DISTINCT that is not condensed below an anti join.

**What the logs showed.** Ten seeds at `a7dfca9` took 1.7 to 4.1 times the ideal. Following each job's stages and each site's slots:

- *The ideal counts no computing, and slots set the time.* In seed 1 three quarters of the input lies at a site of one slot, which had 94 s of
  tasks in a run of 100 s. In seed 3 two sites with 5 slots were full for 24 s of 39, and reduced for 20 slot-seconds, while 7 slots elsewhere stood nearly idle.
- *A chain of stages ran last, and alone.* `reach` (distinct visitors and a quantile by campaign, 30% of them NULL) was nearly always last. It was mapped whole,
  found to have a hot key, planned again, and only then began three stages that wait for each other, with nothing left to fill the gaps.
- *A moment's work queued as if it were long.* A `NOT IN` first asks whether its list has a NULL. That is 0.1 s of CPU, and in seed 3 it waited 15 s, being ranked by the join after it.
- *Slow links were cut finely on few slots:* 516 groups for 100 MB, which nearly doubled the reduces' CPU time.

The DISTINCT was a wrong guess: it was condensed already, from 10 million rows to 2.9. Round trips cost about 3 s a job, and matter only in the last job's tail.

**What changed.**

| Change | Commit | What it does |
|---|---|---|
| A job is ranked by the stages under way | `fc80a5a` | the wait for the NULL test fell from 15 s to under 2 |
| For the links' quota, each stage to come counts as four times the work | `fc80a5a` | simulated: 2% sooner, but the median job waits 20% longer. Kept, since the last job is the measure |
| The square root of a side's batches are mapped first, and give a *glimpse* of its hot keys | `58ad84d` | in seed 3 `reach` is planned again after 4 s and 20 maps, not 13 s and 44 |
| Where distinct pairs are exchanged, a wide value that repeats leads the key | `8ca4a49` | that stage's pieces: 72 MB became 32 |
| Among rivals, a stage is cut finer only by a group a second for every three slots | `a68b86f` | seed 1, with no finer cut at all: two jobs' reduces took 11 s of CPU, not 21 |
| A site's queue counts the cut and combine that must follow each map | `8f4ec43` | reducers shun the busy sites. Simulated: 5% sooner, for 5% more bytes |
| Jobs from 32 MiB, not 64, have the links' quota | `8f4ec43` | simulated: 5% sooner. This one is fitted to the lab's sizes; at real ones it changes little |

A glimpse is only a hint. If a key is hot in one probe and rare in another, as a day is in a log, the site gives none. If the planner keeps the stage, it is told
again when all is mapped. On a small input with idle slots most of the map has ended before the glimpse arrives; the gain grows with the input.

**Real runs.** The machine had a load of 85 to 310, and one seed's time moved by a quarter with it. So each pair ran side by side: `5319881` before, and `8f4ec43` after, which has other changes
of that hour too. They are single runs, and all had `bad=0`.

| Scenario | Before, s | After, s | Over the ideal |
|---|---|---|---|
| strangers, seed 3 (tuned on) | 32.5 | 28.6 | 3.4, 3.0 |
| seed 24 (looked at while tuning) | 32.7 | 28.6 | 2.0, 1.7 |
| seed 17 (not seen before) | 42.1 | 36.3 | 2.3, 1.9 |
| seed 20 (not seen before) | 50.9 | 48.9 | 4.4, 4.2 |
| seed 22 (not seen before) | 53.4 | 49.9 | 1.3, 1.2 |
| night, seed 11, scale 0.5 | 45.9 | 41.6 | 1.6, 1.4 |
| common-keys, seed 11, scale 0.5 | 26.5 | 26.5 | 1.6, 1.6 |

Earlier builds, run apart from their baselines, were mixed. Seeds 1 and 12 gained 14% and 18%, and seeds 8 and 34 nothing. Seed 24 went from 28.4 to 29.6 and 35.9 s, and seed 2
from 18.5 to 35.0: in those last two the same maps took 1.5 to 2 times as long, and seed 2 then ran into a site's cut at 20 s.

**Simulated.** The choices were made in the predictor, on sixteen variants of four recorded runs (seeds 1, 3, 8 and 12, without faults; `bench/model.py` needs the
sites' names changed for that). It plays no glimpse, and these figures have the new order of keys on both sides. The night is nine seeds at scale 2.

| | Strangers, mean s | Night, mean s |
|---|---|---|
| before | 56.2 | 71.9 |
| rank, and groups | 53.2 | 71.5 |
| and the queue, with a map counted twice | 51.2 | |
| and the queue, with a map counted three times | 50.4 | 71.6 |
| and the quota from 32 MiB (**kept**) | 47.5 | 70.6 |

**What lost.** No finer cut at all among rivals (`1537d79`) was 3% worse on the strangers than a limit by slots, and 1 to 2% worse on three nights. One threshold for "large" in
place of two was tidier, but a plan's guess then no longer made a job a rival, and a join was laid out early beside others. The quota from 16 MiB gained nothing more.

**Left.** Where the input lies at few slots, map and combine are the floor, and only a quicker kernel would lower it. A stage's sides all wait for its slowest input, so
`reach`'s quantile is mapped only after the distinct pairs have crossed. A piece's size is foreseen from one batch, and comes out 2.5 times too large when a wide key repeats. On one
link of 600 ms the receiver applied nothing for 4 s while bytes kept arriving, most likely behind one lane's lost packets.

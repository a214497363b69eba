# Asking before sending a minimum or a maximum

**Conclusion.** Kept, for its bytes alone. A rollup with wide minimums and maximums sends 1.25 times fewer bytes, and `backlog` 1.05 to 1.11 times fewer. The hoped-for 1.2 times in *time*
was **not** seen: the night took 0.98 times as long where the links set its time, and 1.01 times where cores were short. On the web host's night it gains nothing. It adds 2 to 8% to a night's CPU.

These are real runs of seed 270051, one each, on four cores of a busy machine, with one node a site and no node faults. `backlog` is at scale 0.5 and speed 0.25, and `hosting-backlog` at 0.2 and 0.3.
Runs without asking differed among themselves by 7% in bytes, and by more in time. Each cell is with asking, and then with `--placement priced,no-asking`. The judge found no wrong row.

| Workload | Code | MB on the links | Seconds | CPU seconds |
|---|---|---|---|---|
| `large-sensor-rollup` alone | `a4ddd57`, `BRAID_G=1` | **202**; 252 | 57; 59 | 128; 120 |
| `backlog` without its small jobs, on links half as fast, so that they bind | `40fc854` | **394**; 436 | 181; 184 | 375; 368 |
| `backlog`, whose first minute is bound by the four cores | `40fc854` | 418; 440 | 151; 140 | 407; 377 |
| The same, asking only while slots are to spare | `3538594` | 442; 470 | 144; 142 | 398; 370 |
| `hosting-backlog`, bound by cores throughout | `3538594` | 125; 119 | 87; 76 | 238; 202 |

In the last row only 6 MB of pieces went by outlines, at 7 CPU seconds, and another program shared the cores during the first run. Its keys are long text and are most of each row.
Small jobs' median wait was 12 to 23% longer in the last three rows. That is not explained, and wants a quiet machine. Neither `night` nor memory was measured; a judge holds eight bytes for each row that it reads.

Later, at `7966143`, three pairs of `bench/run backlog --seed N --scale 1.5` ran in turns on twenty cores of their own, with all nodes and faults. Other tests ran on the machine's other cores. All had `bad=0`.

| Seed | MB on the links | Seconds | CPU seconds | Median wait, s |
|---|---|---|---|---|
| 81001 | 1,138; 1,242 | 93.6; 93.4 | 996; 981 | 14.4; 13.7 |
| 81002 | 1,083; 1,239 | 102.6; 105.8 | 1,034; 982 | 13.1; 17.2 |
| 81003 | 1,114; 1,245 | 129.2; 127.9 | 1,060; 1,012 | 16.7; 14.8 |

So it saves 8 to 13% of the bytes for 2 to 5% more CPU, and does not change the time. The longer waits did not recur as a pattern.

## The problem

`large-sensor-rollup` is half of the night's bytes, and most of its row is a `min` and two `max`. Several sites have each key, and all but one site's values are thrown away at the reducer.
[The architecture](../internal/README.md#asking-before-sending) describes the three steps that avoid sending those.

## Why the time did not follow the bytes

Where the links bound, Hamburg's outgoing ones did, and they carried 82 MB against 84. The other sites sent 11% less. My explanation, which I did not test apart: the largest site wins most often, and its winners must leave it
in any case, for the second copy. Where it is the reducer, [packing](packed-parts.md) already left out its losers. So asking should help most where a small site's links bind, or the links into a site.

## Options

For the rollup alone. `a4ddd57` has the switches.

| Option | MB | Seconds | CPU seconds |
|---|---|---|---|
| No asking; 404 groups | 252 | 59 | 120 |
| Asking; 404 groups | 214 | 63 | 179 |
| **Asking; 139 groups, committed 12 s ahead** | 202 | 57 | 128 |
| The same, 8 s ahead | 201 | 60 | 123 |
| The same, 24 s ahead | 217 | 57 | 128 |
| 24 s ahead, and the solver is told of the smaller pieces | 206 | 56 | 133 |

Slow links usually get three times the groups. With three files and four tasks for each hop, their fixed costs took the gain, so a stage that will ask is not cut finer. Some of the 50 MB is owed to
that: the coarser cut was not tried without asking. The solver and the predictor still reckon with whole pieces.

On one slot a site, the extra tasks delayed `large-last-seen` by 45 s. So a stage now asks only while every site's queue of tasks is under a quarter of the stage's time left.

## Why the answer cannot change

`kernel/outline.go` argues that no winner is dropped, and `lead/outlines.go` that rules 2 and 4 hold. A value is dropped only if its whole range lies below another's, so ties are all sent.
A pruned piece bears the run of every share, so it stops counting when any share's map is replaced, also after a restart. A verdict names its outline by hash, and a delivery names both. If a step fails, the group's pieces go whole.

- The kernel's tests hold every ordered type, with NULL, NaN, -0.0 and ties, against DuckDB through two relays. A query with a collation is not split, so it never asks.
- The simulator's rows have no minimums. It checks instead which runs each file was judged by. 6,000 seeds passed, a third with a random router and a sixth with restarts:
  50,351 pieces went by outlines, and 1,410 tasks ran after a run had been replaced. Three planted bugs are each caught within 20 seeds.
- `lab/asking_test.go` kills a node, cuts off a site, cuts a link one way and restarts the cluster, each in mid-dialogue.

Reading found two holes that those tests had not. A sum that overflows leaves a key in two rows, in either order, and a verdict goes by position, so it could have dropped the winner. A delivery now refuses such rows.
And a driver that takes over could ask a site whose feed names no column to ask about, which would never have answered. That site now has the group sent whole; no test reaches this.

## What a review found

Someone who wrote none of it ran hostile data through asking, the merge in Go and the dense coder, against plain DuckDB. Both faults were in asking.

- **A wrong answer** (`42a8cc8`). An outline's blocks are cut by its own size, and a delivery held all the values of one block, with offsets of 32 bits. With 65,536 texts of 66 kB, which make a piece of 2 MB,
  and a slot of 8 GiB, all 100 winners came out wrong. A delivery now fails beyond 64 MiB a block, so the group goes whole, and a lane panics before its offsets wrap. Values of over a kilobyte may thus pay for an outline and gain nothing.
- **A hang** (`c03708d`). Where sites have the same keys and like values, and nothing is summed, a relay's outline is the very file that it got. The relay took its sender's delivery for its own, and the group never ended.
  The simulator cannot show this, since its files always differ by cover.

Nothing was found by 56 kinds of value as keys, minimums and `arg_max`, by 40 shapes of query, by merges that spill or overflow, or by 57,000 generated texts and blocks through the coders.
`TestPrunedPiecesEqualDuckDB` keeps six of those queries.

**Left open.** A merge compares a bound with a row's key followed by its other grouping columns. So a bound that *extends* a key could part that key's rows. The router's bounds are sampled keys or their
beginnings, which cannot, but the rules do not check that, as rule 7 would have it.

# Scale: what grows with nodes, groups and jobs

Every time here is **simulated** unless it says real; CPU seconds are the simulator's own, on a busy machine.

**In short.** Models of the reference night and of the 5 TB exchange run with the real deciders, but only with the data
divided by 100 to 840. Full size needed the changes in [terabytes.md](terabytes.md).

The predictor below, and its commands, have since been [replaced](predictor.md).

## Is the predictor right?

Its costs were fitted to one early run and not touched for this. Real runs are at scale 1 on a quiet machine (ca690af;
`common-keys` at 4812898), and predictions at 311857d.

| Scenario | Real | Simulated | Error |
|---|---|---|---|
| `common-keys` seed 1 (a later run of the scenario that it was fitted to) | 35.4 s | 37.7 s | +6% |
| `scattered-keys` seed 2 | 37.3 s | 40.8 s | +9% |
| `regional-keys` seed 2 | 44.3 s | 44.7 s | +1% |
| `skew` seed 2 | 58.3 s | 74.5 s | **+28%** |
| `night` seed 2 | 39.8 s | 77.3 s | **+94%** |
| `uplink` seed 2 | 41.8 s | refused: it has no shared uplinks | |

It is within 20% for one rollup, and misses that wherever there are joins. It was never too hopeful. The likely causes,
not separated: each job is one stage with the judge's sizes, so none of the planner's savings count; and its task costs
are those of an older kernel on a busy machine. No real run on more than 41 nodes was compared.

## Bottlenecks, in the order met

Found with CPU profiles of `sim.Predict` on 1,000 nodes: `common-keys` and `night` at 14 times the size, on 4 times the links.

| | What | How it showed | What was done | Where it moved |
|---|---|---|---|---|
| 1 | The lead looked up a slice for each batch and band at each decision | 72% of the CPU | 0041d05 remembers a band's slices | 2 |
| 2 | Empty slices are one file with hundreds of holders, listed for each input | 14% | 0041d05 takes only the last three | 3 |
| 3 | The lead planned every group under way for each piece of news | 26% | 76d3441 keeps a group's plan until it changes | 4 |
| 4 | The driver offered its whole queue to the gate for each report | 11% | 76d3441 waits 25 ms for each 500 groups queued | 5 |
| 5 | The lead searched all wanted maps for sends | 17% of a night | 76d3441 lists sends apart | `place.Solve`, about a fifth |
| 6 | The last group of a large stage was huge | a chart of link use: 50 s with one link busy or none | 311857d | the 10 s before the first piece |

For 1, a second design marked each batch once all its slices were held, and looked a band's inputs up only as its task
started. It gave the same makespan and bytes, to the last digit. The one that had landed first was kept.

3 to 5 together, for the 14 GB `common-keys` (107 s before and after): all seven leads' decisions fell from 20.9 to 9.0 CPU
seconds, and the driver's from 10.8 to 7.8.

6 was a bug that no small run shows. `sample.Cut` aimed at one fixed size. With about three marks to a group most groups
closed short, and the last got all the rest: its reduce took 18 s where a mean group needs under 1. Now the aim rises with what is
left. The same exchange fell from 245 s to 191 s.

**The lead's CPU.** For a 50 GB exchange on 1,000 nodes, all seven leads and the driver together used 51 CPU seconds in 320
simulated seconds: 0.16 of a core. For the night below on 1,000 nodes (74,000 maps) they used 91 in 112 and 104 in 187: 0.8
and 0.6 of a core, all seven together. These are means, not peaks, and leave out streams, encoding and garbage collection.

## The two large runs

    bench/make.py drift DIR --seed 1 && bench/sizes.py DIR SIZES
    bench/reference.py exchange SIZES OUT --shrink 200 --slow 8 && braid lab predict OUT    # 35 CPU seconds, 3 GB
    bench/reference.py night SIZES OUT --shrink 840 --slow 40 && braid lab predict OUT      # from night; 2 to 7 minutes, 5 GB

`--shrink` divides the data. `--slow` divides link rates and task slots alike, so work for each slot and bytes for each
link keep their proportion. The clock then runs shrink/slow times too fast, and events are moved to match. Splits, groups,
slot speeds, round trips, timeouts and time steps are not changed. So every fixed delay weighs 12 to 105 times too much, which
is against braid. What flatters is that the deciders take no simulated time, and have far fewer things to keep.

**The exchange,** on 1,000 nodes of one slot, with the change halfway through the ideal time (311857d). All seeds have the
sizes of seed 1. The ideal neither merges on the way nor packs the second copy, so a ratio can be under 1.

| Seed | Partials | Ideal | Simulated | Ratio (target 1.1) |
|---|---|---|---|---|
| 1 | 25 GB | 241 s | 189 s | 0.78 |
| 2 | 25 GB | 145 s | 166 s | **1.14** |
| 2 | 50 GB | 290 s | 320 s | **1.101** |
| 3 | 25 GB | 235 s | 214 s | 0.91 |

Seed 2 is over by 20 s and then by 29 s. If that is 12 s and 6% of the ideal, 5 TB would be inside the target, but two
points prove little. Our first runs changed the links at the wrong moment: iterating "half the ideal" does not converge.

**The reference night,** with Hamburg dark, on 200 slots and a clock 21 times too fast. Seeds 1 and 3 ran at 76d3441, and
seed 2 at 311857d. Seed 3 has its own links, jobs and faults, but the sizes of seed 1's jobs of each kind.

| Seed | Ideal, with the outage | Simulated | Times 21 (target 6 hours) |
|---|---|---|---|
| 1 | 455 s | 520 s | 3.0 hours |
| 2 | 323 s | 409 s | 2.4 hours |
| 3 | 839 s | 912 s | 5.3 hours |

On 1,000 nodes of one slot (`--slow 8`, a clock 105 times too fast, 311857d) seed 1 took 112 s and seed 3 took 187 s: 3.3 and
5.5 hours. All these come from a predictor that was 94% too slow for the one real night that it was checked against.

## What was left

A site made a slice for every batch and every band: over a billion files at 5 TB. [terabytes.md](terabytes.md) tells how that went.

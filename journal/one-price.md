# One price for a core and a byte

**Conclusion.** Tight coding, packing, asking and dense text now share one rule (`decide/order/price.go`). A saving is used only if a slot's second of it spares more bytes than the links carry for each slot in a second.
**Its gain is not shown.** The simulator puts it between 4% better and 9% worse, and no real night that is short of CPU was run with it.

## The problem

Each saving had its own threshold, and three of them weighed one link against all of a site's slots, though six links share those. On seven slots behind links of 24 Mbps, eight large jobs took 36 s when they asked, and 25 s with no asking or packing.

## The rule

| Saving | Spares, in MB for a slot's second: measured; used | The price that it is set against |
|---|---|---|
| Tight coding | 16; 16 | The site's links, each taken as slow as the slowest, over its slots |
| Packing | 3.1 to 5.6; 3.5, and four times that against slices | The pace at which the stage's slowest share lets it go, over the cluster's slots. A single link that is faster than that for its ends' slots is not packed either |
| Asking | 2.1 to 4.2, and 0.5 in the simulator, whose tasks have more fixed cost; 1 | The same pace. It still waits while a site's slots are busy |
| Dense text | 0.4 to 1.7; 1 | The site's links, over the slots that its queue leaves idle. This is the rule as it was |

A job that wants the cheapest routes has a price of 0. The solver's own prices were not used: they are steep, so they would swing from all to nothing with every matching. That was reasoned, and not tried.
Under a shared uplink, links that were measured one at a time overstate the pace until they are busy together.

## Simulated

`backlog`'s eight large jobs at scale 2, seeds 1, 5 and 6, with steady links at some multiple of their rates. Each figure is the time over that with the new rule, so above 1 means that the rule is better.
The simulator has no coding. These runs had [the changes to asking](whole-night.md) that were taken out later.

| Links | The night, s | The old thresholds | No asking | No asking or packing |
|---|---|---|---|---|
| 3 times | 45 to 51 | 1.00 | 1.00 ± 0.02 | 1.14 ± 0.03 |
| 8 times | 23 to 24 | 1.04 ± 0.03 | 1.00 | 1.08 ± 0.02 |
| 16 times | 17 to 24 | 0.94 ± 0.08 | 1.00 ± 0.01 | 0.91 ± 0.08 |
| 24 times | 17 to 18 | **0.92 ± 0.03** | 0.92 ± 0.03 | 0.98 ± 0.01 |

So the target, 1.05 times the best setting, is met in the first two rows and not in the last two. An earlier sweep, with the old thresholds, had the opposite result at 24 times: 0.90 ± 0.02 without packing.
One second is 6% of these nights. The rule was kept for the real measurement above, and because it is one rule in place of four.

## The untuned scenarios

Real runs on four crowded cores, one each, with every answer right. Each cell is 8f4f34e1 and then c37c8256, so it has all the changes in between.

| | Seed | Seconds | MB |
|---|---|---|---|
| `skew-star` | 52903 | 43.9; 40.5 | 70; 71 |
| `skew-uplinks` | 48306 | 53.2; 48.0 | 104; 95 |
| `drift-fading` | 54938 | 42.3; 43.3 | 59; 59 |
| `drift-one-way` | 66553 | 49.4; 48.9 | 154; 153 |

`skew-oceans`, `drift-ring` and `hosting-backlog` were not compared. Probes and filler are still not counted in `braid cost`.

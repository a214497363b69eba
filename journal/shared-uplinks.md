# Inferring a shared uplink

**Superseded.** This gained nothing that could be measured, and is [deleted](ten-mechanisms.md).

**Problem.** Where a site's links share an uplink, a link's measured rate is only its present share. Nobody configures the uplink, and
the model would like both limits.

**Why that is hard.** In `uplink` seed 3, all six of Hamburg's links were full for the whole exchange, each at a steady rate.
That is also what six separate links look like. The difference shows only if a link pauses, or when rates fall
and rise together, which `drift` and `night` do without any uplink. A wrong inference would keep traffic on a link that has slowed.

**What it could be worth.** With the benchmark's own linear program (`bench/ideal.py`), I compared the ideal time under the true
limits with the ideal time when each link is capped at its share and the uplinks are unknown. On the networks of `uplink` seeds 1 to 12:

| Shares | Seeds at 1.00 or 1.01 of the ideal | The others |
|---|---|---|
| max-min fair | 11 | 1.48 (seed 2) |
| weighted at random, from 0.3 to 3 | 10 | 1.10 (seed 2), 1.08 (seed 6) |

Usually one site's uplink is the limit, and any shares that fill it will do. Real shares also move: what one link leaves, the
others take within a few round trips, and placement hears of it.

## Options

1. *Shares alone* (until `c186d3c`). Seed 2 at scale 0.7 took 53.7 s and 930 MB (`ed6a0b2`), and 55.5 s and 821 MB with the truth written
   into the driver. The machine was at a load of 200, so only the bytes mean much.
2. *Pause a link, and see whether the others gain.* It costs time wherever there is no uplink. Not built.
3. *Watch the pauses that happen anyway* (`c186d3c`): do the links that stay full take up exactly what an idle one leaves? On real
   traffic (seed 2, scale 0.7) that found one uplink of fourteen. Real flows wander by a fifth from one second to the next, links
   seldom stay full, and one miss undid two trades.
4. *Count any trade* (`9b16714`): some links gain what others lose, while their sum is at its peak and mostly on full links.

Replayed on recorded runs, with a look each second:

| Sites' ends | Trades | Misses | Reached a score of 4 |
|---|---|---|---|
| `uplink` seed 2, the five that were found | 35 | 43 | 5 of 5 |
| its other nine | 18 | 121 | 0 of 9 |
| nine runs without uplinks, `night` and `drift` among them | about one look in twelve | | 1 of 126 |

The thresholds were chosen on these same runs, and in a fresh run of that seed (`1faccd8`; 1.15 times its ideal) only one was found: Chicago's inward one,
at 48 Mbps for a true 45. Most of the fourteen are not full for long enough to show.

**Chosen: 4** (`internal/decide/gauge`). The model then gets the peak as the site's limit, and for each link the
most that it has given lately. That holds only while the site's sum stays near its peak, so a wrong inference can act only when little is being lost. A link that
gets under a third of its best neighbour is believed at once: fair neighbours would have yielded.

**It is worth nothing measurable on the benchmark.** In the simulator, whose links now share uplinks max-min, `uplink` seeds 1 to 12 took a mean of 0.826 of
their ideal without it and 0.825 with it, and twelve meshes that swing fourfold took the same time either way. Proof needs some 10 to 20 s of a full uplink,
which is half of such a run. I had expected seed 2 to gain a third, as the linear program said; but shares that move by themselves had closed that gap already.

## How fair the shares are

`BenchmarkLinkUplink`: four links of 30 to 250 ms join a 40 Mbps uplink a second apart, three runs, with the pacer's first target. The uplink
gave 93% goodput each way. Outgoing shares were even, because the lab's router takes turns. Incoming ones meet in one queue, where a
latecomer got as little as 0.2 of an even share and gained only slowly. The pacer's only pull towards fairness is the bytes in its
target; more would lengthen the queues of slow links.

# A shared uplink is learned as shares

**Problem.** Where a site's links share an uplink, a link's measured rate is only its present share. The plan was to infer
the uplink from the links' history, and give placement both limits.

**Why that is hard.** In `uplink` seed 3, all six of Hamburg's links were full for the whole exchange, each at a steady rate.
That is also what six separate links look like. The difference shows only if a link is made to pause, or when rates fall
and rise together, which is what `drift` and `night` do without any uplink. A wrong inference would keep traffic on a link that has slowed.

**What it could be worth.** With the benchmark's own linear program (`bench/ideal.py`), I compared the ideal time under the true
limits with the ideal time when each link is capped at its share and the uplinks are unknown. On the networks of `uplink` seeds 1 to 12:

| Shares | Seeds at 1.00 or 1.01 of the ideal | The others |
|---|---|---|
| max-min fair | 11 | 1.48 (seed 2) |
| weighted at random, from 0.3 to 3 | 10 | 1.10 (seed 2), 1.08 (seed 6) |

Usually one site's uplink is the limit, and any shares that fill it will do. Real shares also move: what one link leaves, the
others take within a few round trips, and placement hears of it.

**Tried on the worst seed.** Seed 2 at scale 0.7 (`ed6a0b2`), against a copy with the true rates and uplinks written into the driver:
53.7 s and 930 MB with shares, 55.5 s and 821 MB with the truth. The machine was at a load of 200, so only the bytes mean much.

**Chosen: shares, and no inference.** Seed 3 ran at 1.24 times its ideal that way (`f58c57e`).

**How fair the shares are** (`BenchmarkLinkUplink`: four links of 30 to 250 ms join a 40 Mbps uplink a second apart, three runs). The uplink
gave 93% goodput each way. Outgoing shares were even, because the lab's router takes turns. Incoming ones meet in one queue, where a
latecomer got as little as 0.2 of an even share and gained only slowly. The pacer's only pull towards fairness is the one packet in its
target; more would lengthen the queues of slow links.

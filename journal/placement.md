# Placement: a smooth min-max model, and a matching by kinds

All figures here are of the model, not of sockets. They come from commit 61db0d7:

    go test ./internal/decide/place -run Figures -figures -v     # about 2.5 minutes
    go test ./internal/decide/place -run XX -bench .

Each cell is the median (worst) of 20 meshes: 7 sites with the benchmark's shares, links of 1 to 50 Mbps, 1 GB of
pieces, a second copy. Times are over the exact optimum of a linear program (gonum) with free relays, divisible groups,
no merging and no compute.

## The problem

A plain stable matching is no better than dealing groups by compute, and both wait on their worst link.

| 700 groups | common | scattered | regional | join | uplink |
|---|---|---|---|---|---|
| single | 7.33 (18.19) | 5.06 (9.72) | 13.44 (33.00) | 7.86 (16.04) | 3.66 (9.10) |
| hash | 7.14 (14.65) | 4.99 (9.57) | 8.25 (20.09) | 8.04 (15.99) | 3.57 (7.40) |
| matching | 7.13 (14.57) | 5.12 (9.82) | 7.77 (22.11) | 8.25 (16.40) | 3.57 (7.36) |
| **priced** | **1.01** (1.05) | **1.01** (1.03) | **1.02** (1.04) | **1.02** (1.05) | **1.00** (1.00) |
| priced, without prices | 1.10 (1.16) | 1.61 (1.63) | 2.21 (2.24) | 1.02 (1.03) | 1.09 (1.18) |
| priced, without relays | 1.94 (4.17) | 1.59 (3.14) | 1.02 (1.25) | 2.52 (5.30) | 1.07 (2.11) |
| priced, without merging | 1.01 (1.03) | 1.01 (1.03) | 1.02 (1.04) | 1.02 (1.05) | 1.00 (1.01) |

Without prices, the plain matching picks the reducers and the model still picks the routes. Here every site is home to
a seventh of the regional keys, whatever its compute, which is why seats by compute do badly on them.

## How the model is solved

| Option | Time for 7 sites | Off the optimum | Verdict |
|---|---|---|---|
| gonum's simplex | 210 to 430 ms | exact | Too slow for eight jobs a second; cannot say "merge here"; ignores all links but the busiest. Kept as the tests' yardstick |
| A smooth maximum, column generation over trees | 7 ms | 1 to 2% | **Chosen** |
| The same with 26 rounds of 40 sweeps, not 20 of 8 | 42 to 72 ms | 1 to 2% (worst 4.5%) | Not worth it (tried before the first commit) |

The smooth maximum ("strain") is a sum of each resource's fullness to a power, which rises from 4 to 128. Its slope is
the price. Two small terms matter as much as the steep one: a gentle one, so that the other links are still shared well
when one is swamped, and a toll on every byte, so that nothing is relayed for nothing.

The model sees kinds of group, not groups, so 100,000 groups on 8 sites take 0.18 to 0.25 s (with funnels, at `3054550`
and a load of 150: 0.5 s). 600 groups on 30 sites take
80 to 210 ms. A lone group skips the model and is placed for latency, in 25 to 30 µs.

## Which stability holds

With sizes, a stable matching need not exist. So groups are sorted into kinds of about one size and shape, and each site
offers whole seats to each kind. Deferred acceptance is then stable in the classical sense. `Placement.Market` has the
wishes, claims and seats, and a test searches them for blocking pairs. The price of this: the model decides how many
groups of a kind a site gets, and the matching only which ones.

| Seats | common | scattered | regional | join |
|---|---|---|---|---|
| by site and kind, 700 groups | 1.01 (1.05) | 1.01 (1.03) | 1.02 (1.04) | 1.02 (1.05) |
| one pool a site, 700 groups | 1.01 (1.05) | 1.01 (1.03) | 1.02 (1.03) | 1.02 (1.03) |
| by site and kind, 70 groups | 1.04 (1.09) | 1.04 (1.11) | 1.12 (1.27) | 1.06 (1.14) |
| one pool a site, 70 groups | 1.04 (1.09) | 1.04 (1.13) | 1.14 (1.29) | 1.06 (1.11) |

We expected one pool to be worse, and it is not. It lost because it must solve the model a second time to find the
routes. It is in 61db0d7, and was then removed.

## How many groups

| Groups | common | scattered | regional | join |
|---|---|---|---|---|
| 7 | 1.40 (1.64) | 1.45 (1.81) | 1.95 (3.64) | 1.54 (1.90) |
| 21 | 1.15 (1.26) | 1.15 (1.40) | 1.34 (1.89) | 1.19 (1.38) |
| 70 | 1.04 (1.09) | 1.04 (1.11) | 1.12 (1.27) | 1.06 (1.14) |
| 210 | 1.01 (1.07) | 1.02 (1.05) | 1.04 (1.11) | 1.02 (1.06) |

A long exchange should have 200 groups or more.

## When to commit a group

A good placement can still be played badly. We played exchanges out on modelled links that store and forward, solving
once a second. With 600 groups, a horizon of 2 s and 9 meshes (these four were tried before `Gate` was written):

| Commit a group when | scattered | regional | join |
|---|---|---|---|
| all its links are within the horizon; stop at the first that is not | 1.07 (1.40) | 1.95 (2.55) | 1.08 (1.18) |
| the same, but skip it and go on | 1.02 (1.16) | 1.37 (1.55) | 1.07 (1.08) |
| the mean of its links' queues is within the horizon; stop | 1.02 (1.10) | 1.14 (1.41) | 1.02 (1.03) |
| **the same, but skip** (`Gate`) | 1.02 (1.09) | 1.06 (1.35) | 1.02 (1.04) |

The obvious rule is the worst: one piece on a slow link holds back every group that touches that link, and the fast
links idle.

A short horizon matters under drift, because what is committed to a link that falls to a fifth takes five times as long.
Against an optimum with foresight:

| Horizon | common | join |
|---|---|---|
| 1.5 s | 1.03 (1.13) | 1.04 (1.12) |
| 2 s | 1.05 (1.14) | 1.05 (1.35) |
| 4 s | 1.10 (2.03) | 1.31 (1.88) |
| 6 s | 1.48 (2.52) | 1.70 (2.68) |

The driver takes back groups that a slowed link would make late, which this model does not, and so can afford a longer
horizon: see [the simulator](simulator.md).

## The switching cost

One link halves and recovers, over and over, under a join (15 meshes; constants edited by hand).

| Cost | Groups moved a flap | Time under drift, common keys |
|---|---|---|
| none | 11% (19%) | 1.02 (1.12) |
| **5%** | 3.3% (8.5%) | 1.06 (1.15) |
| 30% | 1.8% (8.2%) | 1.08 (1.19) |
| 15%, and no moves until the power is 64 | 0% (3.2%) | 1.11 (1.42) |

Only unsent groups move, so a move wastes no bytes. We took the cheap cost and not the one that stops all moves. What stops
them now is [elsewhere](flapping.md).

## How fast a site reduces

The model first took every slot for 12 MB/s. Real reduces ran from 7 MB/s (narrow rows, a busy machine) to 27 MB/s (wide rows), so the query matters as much as
the site, and a rate in the site's bulletin would mix all jobs. Each reduce now reports its bytes and its time, and the driver keeps a rate for each site and stage
(`3054550`). A site counts as average until a second of its own tasks says otherwise: one cold start must not leave it without work, and so without a way to
show better. Its worth has not been measured by itself; the benchmark's sites all share one machine.

## What did not work out

- **Merging on the way hardly shortens these exchanges.** We expected it to beat the optimum that does not merge. But
  the limit is nearly always one site's own links, and that site must send its pieces once whatever happens later. It
  saves 5% of the bytes on common keys. It halves the time where two groups of sites are joined by slow links (a test).
- **A relayed second copy is pointless.** The relay would be a second site already.
- **Several drivers settle slowly.** Three jobs that answer each other's load in turn are at 1.13 (1.27) of their joint
  optimum after one round, 1.08 (1.17) after 4 and 1.03 (1.09) after 12. On one five-site mesh they were still at 1.14
  after 12 rounds and 1.10 after 30: two jobs must trade links, and a steep strain allows only small steps. The power 32
  got that mesh to 1.05 in 30 rounds, but cost 1 to 2% on most others. Drivers that answer at the same instant were not measured.

## Review of two loosened tests, by someone who did not loosen them

**Not accepted as equally strict.** The first limits were never committed, so they cannot be compared or put back. The present ones
were fitted to what the code does: they catch a regression, and prove no promise. Over seeds 0 to 9:

- **Flapping.** A flap moved 0.4% to 8.5% of the unsent groups, for as long as it went on, and 12% to 52% with no switching cost. The
  test allows a mean of 6% over four seeds, which hides the one at 8.5%. "A flapping link does not make groups bounce" is thus
  **missed**: fewer bounce. The setting that nearly stops it costs time under drift (above), and we did not take it.
- **Settling.** Eight seeds were within 1.01 of the joint optimum, one at 1.05 and one at 1.14. The test allows 1.2 at worst. That
  seed is a weakness of the system and not of the test, and is not fixed.

Since then the first has been fixed, and the second tried and not fixed: see [flapping](flapping.md).

## The same seats without the matching

Dealing the seats out in turn was measured twice in the simulator. The figures are relative to a run with the matching.

| Commit | Time | Bytes |
|---|---|---|
| `36a4672` | 1.007 ± 0.007 | |
| `30a6038`, on `backlog` ([details](one-market.md)) | 0.995 ± 0.005 | 1.008 ± 0.004 |

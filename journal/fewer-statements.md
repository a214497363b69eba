# Fewer statements in the deciders

**Conclusion. The aim is missed.** The deciders were to end with fewer statements than the 5,216 that they had at `709535c`. Two passes took them from 5,646 to 5,456
(`b65e7ea`), which is 240 more than that. Work on other things added 191 of those, so the commits that parted the rules from the tuning, and deleted tuning, **added 49**.
The new package `replica`, which took over repair at rest from `lead`, is not in these counts; it had 535 after the first pass. What else could go is either
a check, or needed by a test, or has a measured use: the [second pass](#a-second-pass-each-where-it-should-matter) tried seven doubtful mechanisms one by one, and six of them earned their place.

## Problem

Parting the rules from the tuning ([lead](scheduler-boundary.md), [job](router-boundary.md)) added views, checks of proposals and a verifier, and [the lookups of files](stored-files.md)
came at the same time. I looked for what was written twice, state that could be derived, remains of [deleted mechanisms](ten-mechanisms.md), and tuning that earns nothing.
Statements are counted with `go/ast`, without blocks and without tests.

| With sub-packages | `709535c` | Before (`4e31fb8`) | After (`84a6f37`) |
|---|---|---|---|
| `job` | 1,790 | 1,963 | 1,946 |
| `lead` | 2,112 | 2,473 | 2,395 |
| `place` | 1,018 | 981 | 904 |
| `gauge` | 110 | 51 | 42 |
| `sample` | 186 | 178 | 175 |
| **together** | **5,216** | **5,646** | **5,462** |
| with `replica` | | 6,171 | 5,997 |

**Wrong guess:** that much would be written twice, or be used only by tests. A search for repeated lines found nothing but imports and declarations, and no function
of these packages is called only by tests.

## What went

I hashed the simulator's trace for 100 seeds of each of its six kinds of world, before and after each change that was meant to alter nothing.

| Change | Commit | Seeds whose trace differed |
|---|---|---|
| A file's holders are a plain list, so nothing checks for a missing record; the lead uses its view's predicates | `8ad06a0` | 0 of 600 |
| The solver shares its loops for the least and for grouping; a route's copy is one site, not a path; the gauge is a map | `ff855c1` | 0 of 600 |
| The scheduler reads a job's ration, in place of three flags that mirrored it | `35e62f1` | 22 of 600, all in worlds that are short of disk |
| A group bids what a way costs it, not a linear estimate of that; seats are a sorted list; rounding searches no site afresh | `4cc12d4` | meant to differ |
| Large jobs' groups have no turn before the largest job | `84a6f37` | meant to differ |

The third has one difference that I know of: an evicted job is no longer given the same ration again, which had its work listed again. I did not trace the 22 to that.
The fourth leaves the solver's time for 600 groups about as it was. For 100,000 it takes 0.3 to 0.8 s, not 0.15 to 0.2 s (rough timings), but a driver never matches more than 2,048.

## What was switched off

All figures are **simulated**, at `c06bebd`: the time without a mechanism over the time with it, as a geometric mean with its standard error. One `backlog` moves by about 6% with any change at all.

    bench/model.py backlog DIR --seed N --scale 1.5 --run recorded/night-0.5.xz@0.5 --run recorded/night-1.xz@1 && braid lab predict DIR

`night` is the same at scale 2 with `--cores 32`. The rollups are `common-keys`, `drift` and `uplink` at scale 2.5, two seeds each, from `recorded/common-keys-0.5.xz`.

| Without | `backlog` (seeds) | `night`, 4 seeds | Rollups, 6 | Verdict |
|---|---|---|---|---|
| what the last two commits above delete | 1.01 ± 0.02 (12) | 1.01 ± 0.01 | 1.00 ± 0.01 | deleted |
| drivers' reckoning with each other's loads | 0.99 ± 0.02 (6) | 1.07 ± 0.03, and 7% more bytes | 1.00 | kept |
| finer groups on slow links, and small first bands | 1.02 ± 0.03 (6) | 1.01 ± 0.02 | 1.02 ± 0.01 | kept, though they cost 8% of CPU: [an earlier trial](strangers.md) lost 1 to 3% too |
| the probes' turn as well | **0.96 ± 0.02** (12) | 1.00 ± 0.02 | 1.00 ± 0.01 | deleted in the second pass |
| eight small ones together (below) | 1.01 ± 0.03 (6) | 1.02 ± 0.02 | 1.00 ± 0.01 | one deleted |

The eight are `relieve`, `chores`, going ahead of a live site that is behind, packing against pieces that went early, `crowded`, the growing horizon, learning how well parts
pack, and the search afresh when rounding. Only the last went. Most of the others are for what these runs lack: scattered keys, where `chores`
[gained 6%](early-start.md#what-each-is-worth), a slow site, or a long outage. Deleting them all would not have closed the gap.

The tests of `place` fail without regrafting, without the repairs after rounding, without relays for a lone group, and with a simpler order of groups. Those stay.

## A second pass: each where it should matter

That a mechanism gains nothing in those runs says little, if they lack what it is for. So each was switched off alone, in a scenario made to need it. A mechanism stays
if its gain there would grow with the data, and goes if it saves a fixed few seconds. All figures are **simulated**, at `12ca750`, and are the time without over the time with, for each seed.
The rollup is `common-keys` at scale 2.5, seeds 1 to 3, with the edit in the table made to its `scenario.yaml` or `profile.json`. `backlog` is as above, seeds 1 to 6.

| Without | Scenario | Time | Verdict |
|---|---|---|---|
| the probes' turn | `backlog` | 0.94, 0.96, 0.97, 0.97, 0.94, 0.98 | **deleted** (`c877278`); `50f03cf` is the last commit that had it |
| | the rollup | 1.00, 1.00, 1.00 | |
| `relieve` | the rollup, with reduces that cost 40 times as much a byte | 1.10, 1.11, 1.00 | kept |
| | the same, and Mumbai loses two of its three nodes at 70 s | 1.20, 1.52, 1.06 | |
| going ahead of a live site that is behind | the rollup, with one node at Chicago and not seven | 1.10, 1.04, 1.15 | kept, though it sends 5 to 12% more bytes |
| packing against pieces that went early | the rollup, with Chicago dark from 1 s for 150 s | 1.03, 1.00, 1.04, and 3 to 7% more bytes | kept |
| the growing horizon | the rollup, on links a quarter as fast | 1.08, 1.03, 1.08 | kept |
| learning how well parts pack | the rollup | 1.00, 1.01, 1.22 | kept |
| `crowded` | `backlog` | 1.02, 1.08, 1.00, 0.98, 1.00, 1.07, and 2% more bytes | kept |

**The probes' turn** let every large job map its probes before the largest job got the links' quota. The probes and the glimpse stay: a job still maps its probes first, so a hot key is still
found after the square root of its batches, and not after all of them. That is the saving that grows with the input. The turn only brought the moment forward, and it held up the job that ends the night.
**Wrong guess:** the first pass kept it because a real hot key was [found 9 s sooner](strangers.md), but that run measured the glimpse and the turn together.

**`relieve`** nearly went too. It changed no figure in twelve runs: three of `backlog`, and nine rollups with a slow site, fast links or lost nodes. It acts only where reduces are
the bottleneck. There the links commit groups faster than sites can reduce them, so a site can hold minutes of work that nothing else would move.

The evidence for the last two is thin: one seed of three, and a gain inside `backlog`'s noise. They stay because what they guard against grows with a stage. Without the first, every copy is planned at a guessed
size, and [real parts pack to between 0.3 and 0.9](packed-parts.md) of theirs. Without the second, a job whose links are mostly full of other jobs' bytes gains under 1% by any move, and so stops following the links' rates.

In `job/rules`, `job/route`, `job/watch` and `job/explain` I found one field that could be derived (`b65e7ea`). The short methods there are the read-only views that make the boundary.

## A third pass: after the market

[One market for all jobs](one-market.md) might have made three mechanisms needless: `chores`, which counts the work that a stage has already sent towards a site's processors;
`crowded`; and the small first bands. Together they are about 35 statements. All figures are **simulated**, at `8429a87`, and are the time without over the time with.

| Without | `backlog` at scale 2 (seeds) | Rollups, 12 | `backlog` at scale 3 with `--speed 20`, 6 | A rollup at scale 10 with `--speed 20`, 6 |
|---|---|---|---|---|
| all three | 1.00 ± 0.01 (14) | 1.00 for `chores` and for the bands, each alone | **1.10 ± 0.02** | **1.03 ± 0.01** |
| `crowded` and the small first bands | | | **1.06 ± 0.02** | 1.00 ± 0.01 |
| finer groups on slow links | 1.05 (2) | 1.04 ± 0.01, with 15% less CPU | | |

**Wrong guess:** after the first two columns I was about to delete all three. But those runs are bound by links, and these mechanisms act where processors bind too, as they did in the night of 1 TB. All stay.
I also read `job`, `place` and most of `lead` once more, and found nothing to delete but features that users have, or gains that have been measured.

## Not measured

No real run was timed. The predictor has no recording of scattered or regional keys, where a changed bid would matter most; there only the tests of `place` against the exact optimum speak for it.
The predictor plays no glimpse, so it cannot show what a job with a hot key loses by learning of it later, among larger jobs.

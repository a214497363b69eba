# Fewer statements in the deciders

**Conclusion. The aim is missed.** The deciders were to end with fewer statements than the 5,216 that they had at `709535c`. This pass took them from 5,646 to 5,462, which
is 246 more than that. With the new package `replica`, which took over repair at rest from `lead`, they have 5,997, or 781 more. What else could go is either
a check, or needed by a test, or has a measured use.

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
| Large jobs' groups have no turn before the largest job; their probes still do | `84a6f37` | meant to differ |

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
| the probes' turn as well | **0.96 ± 0.02** (12) | 1.00 ± 0.02 | 1.00 ± 0.01 | kept: the predictor plays no glimpse, and a real hot key was [found 9 s sooner](strangers.md) |
| eight small ones together (below) | 1.01 ± 0.03 (6) | 1.02 ± 0.02 | 1.00 ± 0.01 | one deleted |

The probes' turn is worth another look when the night's order is redesigned: `backlog` was quicker without it on ten seeds of twelve.

The eight are `relieve`, `chores`, going ahead of a live site that is behind, packing against pieces that went early, `crowded`, the growing horizon, learning how well parts
pack, and the search afresh when rounding. Only the last went. Most of the others are for what these runs lack: scattered keys, where `chores`
[gained 6%](early-start.md#what-each-is-worth), a slow site, or a long outage. Deleting them all would not have closed the gap.

The tests of `place` fail without regrafting, without the repairs after rounding, without relays for a lone group, and with a simpler order of groups. Those stay.

## Not measured

No real run was timed. The predictor has no recording of scattered or regional keys, where a changed bid would matter most; there only the tests of `place` against the exact optimum speak for it.

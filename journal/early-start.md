# An early start and a short tail

**Mostly superseded.** Heads, crumbs and combining before reducing are [deleted](ten-mechanisms.md). A stage is still cut without a site that is dark or far behind,
but rule 4 [no longer rests on authorship](runs-in-labels.md).

**Problem.** Groups were cut only when every site had mapped, so the links carried nothing for the first 4 to 13 s, and one
slow or dark site held up everybody. `scattered-keys` and `regional-keys` took 1.2 times the ideal. There the largest site must send each of its
rows once whatever the placement, which alone takes 0.9 of the ideal; only 5 s are left for all that is not sending.

We had blamed the start. A chart of that site's links in a real run (`scattered-keys`, seed 11, `d6c06be`, on a loaded machine) showed more lost in the middle:

    to mumbai   .46.....542768986#75##85##9###9######8......2######7....1##9#####7.....      tenths of its rate, each second

| Lost | Seconds of 70 | Cause |
|---|---|---|
| at the start | 8 | map, a round trip, cut, first combine |
| in the middle | 10 | Mumbai, a small site on good links, was so busy reducing that it combined its last band at 59 s. No group is whole without it |
| at the end | 6 | the last groups' hops, reduce, pack and copy, one after another; confirm; the ledger |

## What was built (`f5e7e89`, `b02914a`, `9609ee9`)

1. **A layout may leave runs open.** Each site maps its *head* first (a wave of batches from all over its share) and sends the sample
   that this foretells. The driver cuts on those, and names each share's run when its map ends. Rule 4 then rests on authorship: such a
   layout's name is one that no other driver can make, and a successor never adopts it while a run is open.
2. **Heads leave while the rest is mapped,** at the sites that have longest to send, for as many bands as the idle time can carry. A head is
   one more number in a cover, so rule 2 needed no change.
3. **A route may be for part of a cover.** That carries heads; and all that the others have, when a site is dark or far behind.
4. **A third of a site's slots combine before they reduce.**
5. **The placement sees the work that it has promised** to each site's processors (`job/match.go`).
6. **One group in ten is broken into four crumbs,** which are committed last.

A head whose batches each have their own stretch of keys foretells nothing, and is not sent. If the whole sample shows a group six times too
large, the stage is mapped and cut again, so a hot range still becomes many groups. `TestSkewOverfillsNoGroup` hides one from the head on real
nodes, and tries a hot key and a hot NULL in a join, a distinct count and a median.

## What each is worth

**Simulated** (`braid lab predict --cores 32`), since real runs under a load of 100 to 240 varied by more than any of this. Mean time
over the ideal for seeds 11, 13, 14 and 15 at scale 1, with task costs from loaded runs. Differences under 0.02 are noise. Rows without a switch
were made by editing a constant.

| | common | scattered | regional |
|---|---|---|---|
| before (`d6c06be`) | 1.00 | 1.11 | 1.08 |
| as first built (the tree that became `f5e7e89`) | 0.91 | 1.04 | 1.05 |
| that, without heads | 0.94 | 1.06 | 1.07 |
| that, without 4 | 0.92 | 1.04 | 1.03 |
| that, without 5 | 0.93 | 1.10 | 1.06 |
| that, without crumbs | 0.94 | 1.04 | 1.09 |
| **in the end** (`42c2f74`) | **0.92** | **1.02** | **1.03** |
| that, with `--placement priced,no-early-start` (without 1 to 3) | 0.98 | 1.04 | 1.03 |
| in the end, with tasks at 0.6 of those costs: a guess at a quiet machine | 0.89 | 0.96 | 0.99 |
| that, without crumbs | 0.91 | 0.99 | 1.03 |

So the early start is worth 0 to 6%, less than we had hoped, and it sends up to 5% more bytes. The simulator sees no gain in 4; it was kept
for the real runs, where the gaps in the middle were gone with it. At `8fdac1c`, with Sydney dark for the first minute `scattered-keys` ends at 97 s, not 108 s.
With Hamburg dark it gains nothing (110 s, not 109 s): all of the exchange that matters is Hamburg's. `drift` with seed 2 takes 27.8 s, not 29.2 s.

**Real** runs, one each, with `bench/run NAME --seed N`. All had `bad=0`. The load differs, so they do not isolate the gain.

| Scenario | Seed | Commit | Load | Time | Over ideal |
|---|---|---|---|---|---|
| `scattered-keys` | 11 | before (`d6c06be`) | 129 | 70.3 s | 1.46 |
| | 11 | before `f5e7e89`, with a fixed guess at a slot's speed | 236 | 69.9 s | 1.45 |
| | 13 | `d38c587` | 152 | 65.6 s | 1.12 |
| | 11 | `070b275` | 42 | 51.8 s | 1.07 |
| `regional-keys` | 11 | before (`d6c06be`) | 152 | 68.0 s | 1.40 |
| | 11 | `f5e7e89` | 89 | 64.6 s | 1.33 |
| | 13 | `8fdac1c` | 175 | 71.1 s | 1.15 |
| | 11 | `070b275` | 42 | 54.3 s | 1.11 |

None reached 1.0. In the second the links were done at 52 s, and a site of two slots reduced for 18 s more. In the run of 1.07 Hamburg's links were
full from 5 s to 47 s without a gap, and its first head left at 3.7 s. The last 4 s went to two groups of full size that ended after the crumbs.

## What lost

- **Starting early whenever we could** (`f5e7e89` to `8fdac1c`). It made the night slower: 80, 94 and 91 s against 71, 86 and 91 s (simulated, scale 2,
  seeds 11 to 13), with 10 to 26% more bytes. Links that one job leaves idle are not idle at night. Now a job starts early only if no other large one is
  under way, or a site is dark: 72, 85 and 88 s.
- **Routing heads on guessed rates** (the same commits). In `skew` they went to Sydney, which has the most slots, before its links were found to be the
  slowest: 67 s against 60 s. Heads now wait until every link has been measured.
- **Committing a whole group once a third of its bytes exist,** in place of a route for the pressed sites' pieces alone: 1.08 on regional keys against 1.00. Never committed.
- **All bands before all reduces.** No better than a third of the slots, and it holds up the second copies. Never committed.
- **Heads at more sites, for more bands, or further ahead;** a longer or shorter horizon. All within the noise, or worse.
- **Heads by key,** mapping the first range of every split first. It would waste no bytes, but scans twice, and two scans of a query that tosses coins need not agree. Not built.
- **Splitting a group that proves too large.** Not built: other sites' pieces of it would need splitting too, and cutting again is rare.

## Heads where keys recur

The simulator saw heads gain most on `common-keys`. Real runs at `735fc23`, several at a time on one machine, disagreed:

| `common-keys`, seed | With heads | `no-early-start` |
|---|---|---|
| 11 | 32.4 s, 1,260 MB | 36.6 s, 1,235 MB |
| 13 | 52.6 s, 1,282 MB | 46.2 s, 1,207 MB |
| 11, with heads at all but the largest site, and a starved map | 46.7 s, 1,611 MB | |
| `drift`, seed 2 ([there](drift.md)) | 1,418 MB | 1,237 MB |

A slow first wave promises a long idle time, so every band gets a head. Where keys recur, the rest then sends most of them again, and relays
merge less. The first guard asked only whether a site's own keys recur by half, which is the third row: small sites' keys recur elsewhere. Since `2c3af94` a stage
has no heads if any site's would recur by a quarter. It is still cut early.
No test aims at that rule, and the noise of a sample of unique keys has reached 0.19, so it may withhold heads that would pay.

## Bugs

The simulator has worlds of their own for this (seeds from 2,000,000,000), with faults aimed at a head's arrival. Sweeps of some 7,000 seeds found no wrong answer, and three hangs:

- A new lead that had a head's pieces but not its run never mapped the head again, and so never knew the run of the rest (`8fdac1c`).
- A stage could not remake a lost part, because the next stage's hops, which waited for that part, filled the gate (`6f3d500`). This one is older.
- A job whose reduce reads a whole waited for ever when a split of that whole was lost, and did not say why (`42c2f74`). So is this.

Those worlds were wrong twice before they were committed. Their maps were twenty times as slow as others', so a slowed node's one task, or one slot's
honest work, took longer than the four minutes that a job is given. Now a scan takes half a second more, and rows are a third of the size. The limit is unchanged.

## Left

Only a plan of one stage with one side has heads, since any other may change once its map is seen. The publishing write took 1.9 s for 900 parts
on 2 Mbps links; its manifest and story are now written side by side, and could be written while the sites confirm. Mapping straight into slices, once
there is a layout, would save most of the cut.

# Ten mechanisms that served one-minute runs

**Conclusion.** Eight of the ten are deleted, because real runs were no slower with all ten off. The gauge of flaps and the second solve stay, since a test needs them.
Of the early start only heads went. The exchange still goes on while a site is dark or far behind, and [needs no exception to rule 4](runs-in-labels.md) any more.

**Problem.** The first benchmark's runs last about a minute, so they reward whatever saves a second at the start or the end of a stage.
A night of hours does not need that, and each such mechanism makes `job` and `lead` harder to change. In the predictor, ten of them together
gained 3% on rollups of 50 s, and nothing on nights or on longer runs. But the predictor has been wrong about real runs before
([heads](early-start.md#heads-where-keys-recur)), and those simulations had no dark site.

**Method.** Switch all ten off at once, and compare real runs on the same seeds. A mechanism stays only if the loss is larger than the
runs' own spread, or if a test of a promise needs it. Ten separate comparisons would each have looked for less than 1% under a noise of 5%.

| Mechanism | What it did | How it was switched off | Verdict, and the last commit that had it |
|---|---|---|---|
| Crumbs | broke one group in ten into four, and sent those last | `weights` and `markCrumbs` make none | deleted; `60e5f05` |
| Learned speeds | scaled a site's compute by how fast it had reduced this stage | `speeds.apply` is not called | deleted; `99c7092` |
| Sparse bands first | combined first the key ranges of which a site holds little | `Layout.First` is empty | deleted; `0c95e5e` |
| `feedLinks` | had a third of the slots combine before they reduce | it is given no bands | deleted; `3bf6fa6` |
| `polish` | fitted single groups' routes after the matching | it is not called | deleted; `c82c3a9` |
| The bonus for chains | counted a job four times as large for each stage to come | `length` is the rank's work | deleted; `5b7209a` |
| Inferred uplinks | found that a site's links share a limit, and told the solver | `uplink.limit` is 0 | deleted; `6474d0e` |
| The gauge of flaps | plans a flapping link at its mean rate | `Gauge.Rate` is the last reading | keep: a test needs it |
| The second solve | leaves groups where they are unless moving gains 1% | it is never made | keep: a test needs it |
| The early start, with heads | sends before all is mapped, or while a site is dark | `Driver.eager` is false | heads deleted; `a074cf1`. The rest is kept |

`a859d95` has all ten. "With" below is `9260bea`, and "without" is that commit with the edits in the table. `e2dd4dc` makes the same edits.

## Real runs

One machine of 32 cores played three clusters side by side, each on its own cores, and nothing else. Every row was checked, and all runs had `bad=0`.

    taskset -c 0-17  bench/run backlog --seed N --scale 1.5
    taskset -c 18-24 bench/run uplink  --seed N --scale 0.7 --speed 0.5
    taskset -c 25-31 bench/run drift   --seed N --scale 0.7 --speed 0.5

| Scenario | Seed | Seconds with | without | Ratio | MB with | without | CPU seconds with | without |
|---|---|---|---|---|---|---|---|---|
| `backlog` | 6101 | 130.1 | 135.0 | **1.04** | 1,379 | 1,401 | 1,538 | 1,395 |
| | 6102 | 105.6 | 99.9 | 0.95 | 1,262 | 1,259 | 1,240 | 1,226 |
| | 6103 | 114.3 | 108.5 | 0.95 | 1,324 | 1,309 | 1,299 | 1,193 |
| `uplink` | 6201 | 136.2 | 124.3 | 0.91 | 918 | 941 | 711 | 622 |
| | 6202 | 98.5 | 88.7 | 0.90 | 856 | 806 | 565 | 481 |
| | 6203 | 88.8 | 87.6 | 0.99 | 1,087 | 939 | 482 | 460 |
| `drift` | 6301 | 110.7 | 96.5 | 0.87 | 903 | 892 | 597 | 474 |
| | 6302 | 99.1 | 98.8 | 1.00 | 918 | 902 | 540 | 488 |
| | 6303 | 87.2 | 83.1 | 0.95 | 978 | 903 | 462 | 449 |

The ratios' geometric mean is 0.95, and their standard deviation 0.05. The one loss, of 4%, is inside that, so no single cause was looked for.
The median job of `backlog` waited 34, 32 and 31 s with the ten, and 36, 22 and 30 s without.

Do not read this as a gain of 5%:

- "With" always ran first, and the machine is a virtual one whose host grew quieter. Its processors waited 148 s and 69 s for the host in the first
  pair, 16 s and 2 s in the second, and 2 s and 3 s in the third. The third pair, which is the fairest, has ratios of 0.95, 0.99 and 0.95.
- The rollups kept five of their seven cores busy on average, and `backlog` eleven of eighteen. That favours whatever uses less CPU, more than a real night would.
- No seed was played twice on one commit, so the spread above mixes noise with differences between seeds.

### A dark site

    bench/run outage --seed 71600 --scale 0.5 --speed 0.5

Hamburg is dark for the true half hour. The three clusters ran side by side on a machine that was overloaded when it came back, so they compare only with each other. One run each; all had `bad=0`.

| | Commit | Seconds after Hamburg's return | MB | CPU seconds |
|---|---|---|---|---|
| With all ten | `709535c` | 71 | 1,687 | 3,912 |
| With none | `e2dd4dc` | **85** | 1,518 | 4,141 |
| With eight deleted, and the rules parted from the tuning | `88c52ed` | 69 | 1,633 | 4,202 |

This is the one loss beyond the spread. It is gone in the third run, which differs from the second above all in going on without the dark site.

## The whole change

`backlog` is no slower after the deletions and the parting of rules from tuning, as far as three seeds can tell. "Before" is `709535c`, and "after" is `6ccd376`,
which also has everything else that landed between them. The two took turns on a machine of 32 cores that ran nothing else. These are all the runs, in order.

    bench/run backlog --seed N --scale 2

| Seed | Commit | Seconds | Ratio | MB | CPU seconds | Median wait, s | `bad` | Processors' wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| 71700 | before | 144.7 | | 1,794 | 1,990 | 16.0 | 0 | 434 |
| | after | 131.5 | 0.91 | 1,757 | 1,671 | 16.9 | 0 | 127 |
| 71701 | before | 227.3 | | 1,818 | 2,043 | 18.1 | 0 | 142 |
| | after | 223.8 | 0.98 | 1,823 | 1,745 | 13.9 | 0 | 9 |
| 71702 | before | 273.7 | | 1,726 | 1,897 | 13.6 | 0 | 21 |
| | after | 278.9 | **1.02** | 1,769 | 1,840 | 14.3 | 0 | 52 |

The ratios' geometric mean is 0.97, but do not read that, or the CPU seconds, as a gain. "Before" always ran first, and in each pair the slower run is the one
whose virtual processors waited longer for the host. (That wait also covers making the data and judging the answers.) The quietest pair is 2% slower after.
No seed was played twice on one commit, so a change of a few percent either way would not show.

## What stays, and why

**The gauge and the second solve.** `TestAFlappingLinkMovesNoGroups` fails without either. Without the gauge, a flapping link moved 26 and 46 of 300 groups
on its seed 3. Without the second solve, one moved 1 of 300 on its seed 5. So the second solve is there for little, but the test says none, and it stays as it is.

**Going on without a site.** In an outage of half an hour it is all that the other sites can do, and the night ended a fifth later without it.
Heads were the costly half of the early start: they were in 23 files, and made a share two numbers in a cover. Deleting them (`2703655`) saved 192 statements.
The predictor still [credits them](router-boundary.md#that-nothing-changed) with 1 to 2%.

## Not measured

- The eight deletions by themselves, with the other two mechanisms on. Only all ten together were timed.
- `scattered-keys` and `regional-keys`, where the simulator [credited crumbs](early-start.md#what-each-is-worth) with 2 to 4% of a minute, and `real-drift`, which has an uplink.
- Sites whose machines differ in speed, which is what learned speeds were for. A slow site still reports its queue, and groups are still taken back from it.

# Planning the whole night

**Later:** [the slower night had another cause](cold-regression.md), and the three changes are in the product again. The rest is as it was written.

**Conclusion. A miss, and none of it is in the product.** Three changes made `backlog --scale 2` take 0.90 of its time in the simulator. On real processes a commit with them was **slower than c29452b6,
by 0, 9 and 13%,** and sent 7% more bytes. So they were taken out again, and were kept as a patch. The target was 1.4 times as fast.
One program over all open jobs, with shares of each link, was not built. Its cheaper forms lost in the simulator.

## The real runs

`bench/make.py backlog --scale 2`, in turns on 32 quiet cores, one run each. Each cell is c29452b6 and then c37c8256. All 1,200 answers were right.
Six seeds were drawn, and the three with the lowest `optimum.py` were played, so that the runs would fit the time that there was.

| Seed | `optimum.py`, s | The night, s | MB on the links | CPU, s | Small jobs' median, s | Their slowest two, s |
|---|---|---|---|---|---|---|
| 397525 | 86 | 112.9; **113.2** | 1,374; 1,482 | 1,276; 1,312 | 11.7; 11.2 | 17.3, 17.4; 17.3, 17.3 |
| 924861 | 116 | 118.7; **129.5** | 1,312; 1,407 | 1,166; 1,258 | 10.3; 9.3 | 15.0, 15.2; 15.5, 15.8 |
| 121897 | 112 | 123.9; **139.5** | 1,363; 1,456 | 1,216; 1,266 | 11.7; 10.2 | 17.6, 17.9; 17.7, 23.1 |

The head start did change the order: `last-seen`, `card-jumps` and `wrong-amount` ended at 92 to 140 s, where they had ended at 36 to 68 s. On the first seed the binding links were fuller, 89% against 84%, and the extra bytes took that gain.

**The cause of those bytes is not known.** c37c8256 also has every other change since c29452b6, some of them to the links' queue, the pacer and the routes. **The code without the three changes was not timed on this night.**
These guesses are untested:

- With a head start the rollup sends more of its groups in the first 30 s, while slots are busy and it does not ask. The simulator shows that as 2% more bytes.
- The jobs that it overtakes commit 12 s ahead and then wait, so more of their groups are routed again.
- A node is wiped at 120 s, which costs a night that has not ended by then more than one that has.

The next step is one real run for each of the three changes, with `BRAID_LOG=debug`, and each job's bytes set beside the simulator's.

## What the simulator showed

It now models [asking](asking.md), as `optimum.py` does. It then reproduced what real runs had shown: asking saves 4% of the bytes and no time. That agreement was taken for more than it proved.

    bench/model.py backlog DIR --seed N --scale 2 --run recorded/night-0.5.xz@0.5 --run recorded/night-0.25.xz@0.25
    braid lab predict DIR --step 50ms --disk-mb 0 --port-mbps 0

Four nights took 1.2 to 1.35 times their optimum. The first 5 s and the last 10 to 14 s were nearly idle. A trace showed that the rollup's 270 groups were committed 430 to 540 times,
some of them four times in the last 20 s, and that each new route sent its outlines again.

Ratios are geometric means over the seeds, with their standard errors. Runs that should be alike differ by about 3%. To save time, long stages matched every 3 s, which by itself gave 0.99 ± 0.01.

| Simulated, seeds 2, 5, 6, 10, 14 and 15 | Time | Bytes |
|---|---|---|
| All three, over the code before | 0.902 ± 0.013 | 0.967 |
| Without the solver's counting what outlines leave of a piece, over all three | 1.022 ± 0.016 | 1.013 |
| Without the head start: a job that asks is ranked as if it had an eighth of its work | 1.025 ± 0.017 | 0.980 |
| Without the rule that a group which asks must be 8 s late to be routed again | 1.004 ± 0.018 | 1.047 |

Those three add up to half of the first row, which also has the other changes that were made meanwhile. The constants were chosen on seeds 1, 2, 5 and 6.

These lost, or gained nothing. `whole-night-trials.patch` has their switches, on top of the three changes, but was made at an earlier commit. Each ratio is over the same code without that option, on four to eight seeds.

| Option | Time | Note |
|---|---|---|
| Large jobs share each link in order of arrival | 0.965 ± 0.005 | The large jobs' median wait nearly doubles |
| That, and each plans around all the others' bytes | about 1.03 of the row above | Their plans chase one another |
| The largest job first on the links | 0.971 ± 0.019 | The same doubling |
| The largest job's prices count 32 times, and not 8 | 1.021 ± 0.012 | |
| Lone groups pay those prices, and a small guess at an output is trusted | 1.032 ± 0.017 | |
| Asking while slots are busy | 1.025 ± 0.021 | |
| 2.5 times the groups for a job that asks | 1.082 ± 0.024 | 34% more CPU |
| It commits 6 s ahead, and not 12 | 1.025 ± 0.016 | |
| No group is ever routed again | 1.061 ± 0.040 | 5% fewer bytes |
| All groups must be 4 s later to be routed again | 1.039 ± 0.009 | |
| A late hop takes a relay, and the rest of its route stands | within 0.5% of the 8 s rule | More code for the same gain |
| A job's first hops go before its later ones: by arrival; near its end | 1.000 ± 0.010; 1.005 ± 0.009 | |

## Taking them out did not help

**The cold night is now slower than at c29452b6, and the cause is not known.** These are `backlog --scale 2` on 32 cores, in turns, with the three changes taken out (4f3578bf). All answers were right.

| Seed | Seconds | MB on the links | CPU seconds | Small jobs' median; slowest, s |
|---|---|---|---|---|
| 222724 | 174, then **199** | 1,363, then 1,548 | 1,518, then 1,750 | 13.1; 28.0, then 14.5; 24.9 |
| 485906 | 165, then **197** | 1,628, then 1,816 | 1,341, then 1,834 | 12.6; 21.9, then 15.9; 23.3 |
| 844668 | 194, then **207** | 1,519, then 1,681 | 1,397, then 1,687 | 10.6; 18.1, then 14.3; 20.8 |

The cores waited 47 to 380 s for their host, and most in the second seed's later run. With the changes in, on other seeds, the night was 0 to 13% slower and sent 7% more. So it was a wrong guess that they were the cause, and they may have been hiding part of it.
Every site sends about a tenth more. `backlog` was not timed between c29452b6 and these runs, so the suspects are many: [the one price](one-price.md), which packs and asks less; the wider batches; the links' new order and probes; and the planner's new rules.
Bisect by bytes first, which crowded cores do not distort.

## What stands in the way

On the real runs c29452b6 took 1.31, 1.02 and 1.11 times `optimum.py`. That is a yardstick from older sizes and no strict bound, but it leaves no room for 1.4 times by placement and order. That needs fewer bytes.
Small jobs' median of 4 s needs less CPU for each job: [alone they take 9 s](feeding-links.md) in the simulator.

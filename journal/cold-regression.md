# Why the cold night had become slower

**Later:** [the small jobs' time and the extra CPU were traced](first-bytes.md), and the untuned scenarios are no slower. The rest is as it was written.

**Conclusion.** The extra bytes came from one planner rule, the [colocated shuffle](joining-at-home.md), which made one join send four times as much. That is mended, and [the three changes to asking](whole-night.md) are back in.
The night is now **1.01, 1.10 and 1.05 times as fast** as at c29452b6, where the target is 1.4. **It still takes 6 to 18% more CPU, and small jobs wait 7 to 56% longer.** The last two sections have what stands in the way.

## The real runs

`bench/make.py backlog --scale 2`, in turns on 32 quiet cores, one run each, on three seeds that were not used before. Each cell is c29452b6 and then 8134589f, so it has all changes in between. All 1,200 answers were right.

| Seed | The night, s | MB on the links | CPU, s | Small jobs' median, s | Their slowest, s | The busiest site's links were full |
|---|---|---|---|---|---|---|
| 630417 | 140.4; **138.5** | 1,552; 1,518 | 1,318; 1,400 | 11.5; 12.3 | 17.5; 20.9 | 93%; 93% |
| 630418 | 226.1; **205.1** | 1,447; 1,391 | 1,390; 1,482 | 9.4; 13.1 | 16.2; 21.9 | 91%; 93% |
| 630419 | 162.7; **155.4** | 1,436; 1,437 | 1,252; 1,480 | 9.0; 14.0 | 18.7; 24.0 | 88%; 89% |

The head start has a price. `last-seen` and `card-jumps` now end with the rollup, at 138 to 199 s, where they ended at 65 to 101 s.
The cause of the extra CPU was not found. Each job's cuts of the sites' logs are the first suspect (see the last section), but c29452b6 was not profiled beside them.

The untuned scenarios were **not shown to be as fast as before.** Each pair ran at once on five crowded cores, with right answers: `drift-fading` (seed 79046) took 51.8 and then 64.0 s, `drift-one-way` (76826) 70.6 and 70.6, and `skew-star` (73683) 66.3 and 72.6.
Run alone and unchecked, `drift-fading` took 44.2 and 46.6 s. The other three were not run.

## Finding it

c29452b6 and the later code played one `backlog` (seed 7311, scale 0.3, speed 0.3, 11 nodes, five cores, no node faults), with every parcel logged under its job. These are single runs, whose answers were not checked.

| MB | c29452b6 | Before the fix | After it, with the changes to asking |
|---|---|---|---|
| `large-wrong-amount` | 5.7 | **22.3** | 5 |
| `large-sensor-rollup` | 105 | 118 | 110 |
| All other jobs | 93 | 93 | 95 |
| On the links | 258 | 296 | 269 |
| CPU seconds | 320 | 363 | 328 |
| The night, s | 96 | 107 | 100 |

`payments` joins `shipments` on a key that begins with its site. A plain shuffle cuts keys into ranges, and reduces each where it lies, so it already left those rows at home. The rule knew that, but looked only at the first side, whose ranges overlap.
It tracked every key (8.3 MB) and broadcast the strays (6.5 MB), to save nothing. It now looks at every side. Its trial also counts the tracking that is still to come, which it had left out.

The rollup's bytes are not a regression that was found. A stage asks only while slots are to spare, and five cores are busy for the first 45 s. In the first run it asked for every group, and in the others 38 to 40 MB of its pieces went whole.
On 32 cores that a crowded host starved, 477 of its 848 MB did. So a night on a starved machine still sends a tenth more.

**Wrong guesses:** the one price, the wider batches, and the links' new order. No other job's bytes had moved by more than 1.4 MB. The changes to asking had been blamed, and taken out, for bytes that this rule sent.

## Placement and order, simulated

`backlog --scale 2`, as in [whole-night.md](whole-night.md). Each figure is the geometric mean of the night over `optimum.py`. Runs that should be alike differ by about 2%.
[The switches](cold-regression-switches.patch) were made for an earlier commit of that day.

| Seeds 2, 5, 6, 10 and 14 | Over the optimum | MB |
|---|---|---|
| Without the changes to asking | 1.31 | 1,493 |
| With them | 1.20 | 1,449 |

| Those seeds and 15, each change by itself | Over the optimum | MB |
|---|---|---|
| The changes to asking, as they were | 1.23 | 1,449 |
| A group that asks is routed again when it is 3 s late, and not 8 | 1.20 | 1,453 |
| **4 s, which was kept** | 1.21 | 1,453 |
| Each large job plans around all others' bytes, which is the cheapest form of one program for the night | 1.22 | 1,454 |
| The largest job's prices count 2 times; 24 times | 1.23; 1.25 | 1,451; 1,459 |
| Other jobs pay for each second of a link that they use | 1.26 | 1,436 |
| A job gives a tenth of its time to halve its bytes; three tenths | 1.24; 1.24 | 1,432; 1,396 |
| A head start of one halving; of six | 1.30; 1.23 | 1,436; 1,445 |
| Groups are committed 0.7 times as far ahead; 1.6 times | 1.22; 1.28 | 1,426; 1,484 |
| It asks while slots are busy too | 1.25 | 1,418 |
| No job's first quarter second on a link goes ahead | 1.25 | 1,444 |

A job's rank falls when its first site reports, since the others then count as empty. [Extrapolating to those](cold-regression-rank.patch) gave 576 s for five nights against 568, and was dropped.

**One program over all jobs was not built.** At the optimum's own prices, the simulated night's bytes cost 1.02 to 1.04 times the least, though single seeds give 0.91 to 1.07, since those prices are not unique.
The rest of the 1.21 is idle time, of which about half is the first 5 s and the last 10. Better prices cannot fill those.

## Fewer bytes

At scale 2 and seed 5, c29452b6 sent 1,395 MB in 111 s on 32 cores, where the optimum is 90 s. Its parcels were 1,235 MB: the rollup 700, `card-jumps` 166, `last-seen` 142, the medium jobs 105, the four joins 78, and `inventory` 31. Filler was 17.
So perfect placement would be 1.23 times as fast on that seed, and 1.4 times needs fewer bytes as well.

| Way | Measured on the nights' data | Built |
|---|---|---|
| **A key sent once** (`split/shared_key.go`) | On `hosting-backlog` (seed 7312, scale 0.3, no small jobs), `households` fell from 11.2 to 6.8 MB and `phrases` from 9.5 to 8.8. All jobs sent 115 and then 116, since relays vary by more, and the nights took 71 and 78 s on shared cores | Yes. It also spares a scan |
| One shuffle for jobs with one key | The jobs that could share one are `card-in-two-places` and `unpaid`, with 30 MB, and a quarter of the medium jobs' bytes: at most 5% | No |
| Short hashed keys | Only 5% of the sites' sensors, and 20% of their cards, lie at one site, so most keys could be named briefly. The rollup's keys are about an eighth of its bytes (computed), and cards are most of `card-jumps` | No. Outlines merge by key on their way, so a collision would have to undo merged sums |
| Text keys that stay at home | Of the sites' distinct keys, 95% of log lines lie at one site, 84% of addresses, 60% of URLs, 58% of phrases and 38% of e-mail addresses | No. The colocated shuffle could do it, but its sides read no slices, so every recurring rollup would lose its warm night. It needs [the proof as a slice](joining-at-home.md#what-is-left) first |

## Small jobs

Their time is each job's fixed cost, paid 200 times at once. The 150 small jobs alone, at scale 0.3 on 11 nodes, took 108 CPU seconds, of which their tasks' work on rows was about 17.

| By `perf` | CPU s | For each job |
|---|---|---|
| The ledger and the sites' logs | 21 | At each of 7 sites, 5.5 calls that read its cut, one that writes it, and 3 that ask for its fate |
| Planners | 20 | 3 plans of 14 to 18 ms, and 10 to 13 questions about splits of 5 ms |
| Tasks: parsing and binding their SQL | 12 | About 17 tasks |
| Orders, leads, drivers, files and Go's scheduler | 34 | |

On 32 cores at scale 2, c29452b6's median small job was planned at 1.4 s, had its splits at all sites at 4.6 s, and ended at 11.7 s. So it had passed the target before its last site could begin.
Each cause is a fifth or less, and none was changed. The target needs work to be shared across a burst: one cut and one question about splits for all the jobs that a site hears of together, and one task for several jobs' maps of a split.

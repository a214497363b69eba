# When slices are made

## The problem

A slice helps only if it exists before the job, and has no row that the job does not read. Braid is told of no job ahead of time, and a recipe has no date in it.
So something must guess which computation will be asked for next, over which loads, and when. A wrong guess costs bytes and never an answer, so all of it is a hint (`decide/waves`, `run/slicer`).

## What was chosen

**Learn from finished jobs, by what they really sent.** The planner's guesses were up to 15 times too small. Each lead now counts the bytes that it sends for a job.
The first version added that count only to reports that were going anyway. A site that only sends makes no later report, so one job showed 1.0 MB on one night and 0.33 on the next.
A count that has grown by an eighth is now worth a report.

**A job's next window is its last one, moved by the least step that has been seen.** Several jobs share a series, such as a day's rollup and a week's.
Slices are cut at every edge of every future window, so each fits all of them.

**Waves halve by counts of loads.** The review compares uncovered bytes with yesterday's total less today's. On paper, a day with a tenth fewer bytes then never gets its last two waves.
Going by the clock fails on a day that is late. So each site's loads of today are counted off against its loads of the last round, and what is left over is still to come.

| Tried in the unit tests | What went wrong |
|---|---|
| "The last load is near" by the site that is furthest ahead | One late load of yesterday put a site an hour ahead, and the wave after 23 hours was lost. It now goes by half of the final loads' bytes |
| Counting a load as soon as it arrives | A wave began with the first site's load of an hour, and left the others out. A load now counts after 1/200 of the interval |
| Joining an ever-growing window's small slices only when nothing has been loaded since a run | With steady loads that is never. It is now done in the first half of a round |

**One lead tends all series.** One for each series would spread the work, but the cap on the day's bytes and a family's first slice both need one view.

## First runs

All are single runs on seven cores of a machine whose load was 25 to 90, so CPU bound the nights. Every answer was right (149 and 207 jobs).

`short-days` as first written (seed 4101; 80 s days, the links of `days`):

| Night | After the last load was due, s | The day overran by, s | MB by night | MB in all | Slowest link, MB |
|---|---|---|---|---|---|
| 2, cold | 86 | 32 | 173 | 205 | 8.1 |
| 3 | 75 | 45 | 55 | 250 | 9.9 |

- The form was wrong. A load put 36 kB on the links, nearly all of it the ledger's replication, and 840 of them filled the leader's links for over 80 s. It now has faster links and longer days.
- Halves left the links idle until noon, and then fell behind. That day was 1.5 cold nights long, where a real one is twelve. A job whose cold run takes over a sixth of its interval now takes thirds. That gain is not measured by itself.
- `gateways`, whose keys are in every hour, sent 1.3 to 2.6 MB in each wave, against about 3 for the whole job. A day's waves now stop at 2.5 times the cold bytes.

## A long window's first nights

In `windows`, slicing each earlier date alone costs about 750 MB, computed from single dates' costs, where a cold night is 215. Sensors recur, so one date costs 19 MB and thirty together 77.
A 30 s day carries about 100 MB. At full size a day carries twelve nights, and nothing more than this is needed.

| Option | Nights, as multiples of a cold one | |
|---|---|---|
| Each date alone, and no job waits | About 1 for ten nights, then warm (computed) | The rule where there is idle time |
| Each date alone, and the third run waits, as the review has it | One night of 3.5, then warm (computed) | Built and committed, but not run. Nobody wants a night 3.5 times as long without warning |
| One block of most earlier dates, which the job waits for | Night 3 took 1.6; night 4 took 0.67, with 0.44 of the bytes (seed 4102) | The rule for a job that takes over a sixth of its interval |

**The block flatters the benchmark's fourth night.** It is cut after four runs and made again, so until the window has slid past its first dates, about one night in four should be cold again. No run has been that long.

I expected night 3 to take 1.0. Two things made it 1.6. The single date that was to show the cost of one took 75 s, behind smaller slices. And `cards` cost 1.6 times its share, under my threshold of 2, so it began date by date.
The cost now also comes from a job that reads one date, and the threshold is 1.5.

## Against 571efa79

`ae108a94`, in turns with 571efa79 on 32 quiet cores, with both scenarios side by side. All 1,068 answers of the new commit were right, and the old one's were not checked. Each cell has old/new for each night.

| Scenario, seed | Seconds after the last load was due | MB by night | CPU s by night | The day's length, s | Slowest link on the last day, MB |
|---|---|---|---|---|---|
| `windows` 4201 | 69/70, 73/76, 72/83, **64/30** | 219/198, 224/245, 218/202, 222/73 | 294/300, 281/361, 249/330, 244/164 | | 6.7/4.0 |
| 4202 | 69/68, 66/66, 72/105, **69/29** | 228/210, 219/219, 232/223, 219/73 | 236/305, 225/325, 238/358, 236/158 | | 8.1/4.8 |
| 4203 | 69/69, 68/69, 78/97, **61/34** | 223/208, 220/225, 229/139, 211/69 | 234/331, 235/331, 281/288, 234/154 | | 7.6/4.7 |
| `short-days` 4201 | 48/43, 57/49, **38/32** | 173/157, 163/179, 160/77 | 199/221, 167/257, 160/149 | 104/102, 125/109, 106/104 | 7.5/12.3 |
| 4202 | 50/38, 37/39, **97/128** | 172/158, 168/177, 153/82 | 163/201, 155/237, 156/148 | 113/103, 103/102, 163/207 | 16.7/29.2 |
| 4203 | 84/164, 96/64, **74/28** | 176/170, 180/187, 175/83 | 181/250, 193/238, 186/136 | 145/219, 157/122, 130/104 | 26.7/12.5 |

- On the scored days, a load's median fell from 2.3 to 3.8 s to 1.4 to 1.7, and the midday query's from 2.1 to 3.4 s to 1.0 to 1.4.
- **Cold nights take more CPU than before:** about 325 s against 250 in `windows`. The cause is not traced. Asking before sending now covers the BLOB maximums that these jobs have, which is my guess ([since confirmed](fixed-costs.md#cold-nights)).
- **Loads sometimes stall.** A day of 100 s took up to 163 under the old commit and 219 under the new, once with no slice at all. Those days' slowest links often carried two to three times the usual.
  My guess is the day's node fault, with a ledger member that is refilled over a slow link. [M1920](bugs/M1920.md) later bore that out.
- Small jobs end 6 s into a warm night of `windows`, and the last at 30, for a third of the bytes. The ratio of bytes would give 22.

## Where a warm night's time goes

These are single runs on six cores, with each task logged. The cores bound the first ten seconds of each night, so the bytes are surer than the times.

**`windows`** (seed 5101). Of 78 MB, the day's sensor rollup sent 18, and the windows of cards, sensors, journeys and customers 9, 8, 5 and 2.6. Tasks took 50 of the 164 CPU seconds,
and packing and unpacking about 14 of those. So I left packing alone.

**`short-days`** (seed 5102, with days and links slowed 1.5 times). The day is too short for its waves. They moved about 1.6 MB/s once they had begun, where a cold night moves 2.7, and nothing for the first third of the day.
The midday correction also voids the first wave of sensors.

| Change | What it gave |
|---|---|
| Small dates share a slice | `window-customers` sent 0.7 to 1.4 MB in place of 1.7 to 2.6 (on another seed) |
| A slice pays for the links' time (at eight times its own), and keeps its routes unless a link collapses | The night that makes the slices: 276 MB in place of 364, and 104 s in place of 100. On seed 5201, on 32 crowded cores, it took 103 to 143 s |
| Routes change as in any job, and the price is three | Chosen because of those 143 s. **That was probably a wrong guess:** the seed was slower still without it, [for its homes](slices-homes.md#six-ranges-on-one-link). Keeping routes deserves another trial. On steady links the price alone saves 3% of a slice's bytes in the decider, and half of its detours where links are alike |
| Slices go in the order in which they began | By least work first, the sensors' wave took 87 s and ended after its job had begun. In order it took 48 s, and the job sent 22 MB in place of 33. But the night still had 94 MB, and took 58 s in place of 47, beside another trial. Waves that were too late ran on through it |
| Those waves are dropped when their job begins | Not measured by itself |
| A job that reads slices is ranked by the bytes that must cross | Not measured by itself. `window-cards` had taken 46 s to send 1.8 MB |

Waiting for a wave that is nearly done was not built. The wave would need its job's priority, or it ends only with the night.

### All of them together

[The manual](../docs/slices.md) has the method and the scored nights. Against `ae108a94`, on other seeds, `short-days` sends 47 to 66 MB by night in place of 77 to 83.
**`windows` has not gained:** it takes 32 to 36 s and 77 to 84 MB, where it took 29 to 34 s and 69 to 73 MB. Its next slices begin as each job ends, and their bytes count in the night.
The host kept the older commit's first four clusters waiting for 1,631 CPU seconds, and the other three turns for 8 to 173. All 1,482 answers of `c59396b0` were right.

| Seconds, old/new | The first nights (new only) | The night before | Scored |
|---|---|---|---|
| `windows` 5301 | 70, 78 | 74/81 | 84/32 |
| 5302 | 75, 65 | 76/99 | 68/36 |
| 5303 | 66, 85 | 81/92 | 74/35 |
| 5301, half changed | 80, 77 | 69/87 | 73/61 |
| 5301, all changed but four small jobs | 87, 70 | 71/106 | 82/69 |
| `short-days` 5301 | 42 | 61/40 | 38/25 |
| 5302 | 43 | 47/41 | 45/21 |
| 5303 | 40 | 60/49 | 92/51 |

Of nine days of 100 s, six took 121 to 179 s under the old commit, and one took 131 under the new. Faults go by the clock, so the two met them at other hours.

### Eight nights of `windows`

`c59396b0`, seed 5201 with `--scored 5`, on six cores, with a node fault every 105 s. These answers were not checked.

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Seconds | 77 | 77 | 91 | 34 | 50 | 54 | **119** | 45 |
| MB by night | 209 | 215 | 194 | 71 | 104 | 136 | 224 | 88 |
| MB that the 30 days of sensors sent | 51 | 40 | 10.7 | 6.2 | 6.2 | 5.4 | 5.1 | 7.1 |

Nights 5 to 8 each had a fault. Night 7 made the sensors' block again, and was slower than a cold one. So nights 4 to 7 gain only 1.2 times on average, and **the scored night flatters a window's first month.**
That holds only where a cold run takes over a sixth of the day. The remedy is to make the next block while the old one still serves, but the ledger refuses slices that overlap.

An earlier `bench/slices.py rerun` (seed 5104) shared its cores with tests and another cluster. Its waves fell behind: the night sent 20 MB of 31, and the rerun 4.3 of 29.

### Two mistakes in measuring

- `--changed` added a filter with `COLUMNS()`, which the planner cannot split. Each changed job then sent its whole table to one reducer, under either commit, and those runs were cut off.
- Six clusters at once crowded 32 cores. Of that run (`df055b9c`), `windows` on seed 5201 took 56 s against 70, and 30 against 68 without its new jobs.

## Not done

- On night 4, a day's rollup and the month's each sent the same last day: 20 of 94 MB. Jobs that run together on one recipe should share that exchange.
- A job does not use a wave that is nearly finished.
- A job reads every slice that fits, even where links are free and its rows would be quicker.
- The full `days` has not been run.
- An ever-growing window's small slices are joined by sending their rows again. They could be joined at their homes.

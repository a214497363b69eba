# Small jobs at size

**Conclusion.** Pre-emption had not helped, since it does nothing between one user's jobs. In the simulated 1 TB night small jobs' 95th percentile was still 77 to 94 s.
It is now 19 to 20 s, because brief jobs go before the links' quota during a long spell of large work. **That misses the target** (10 s, or three times the idle
time) for 11 of 150 jobs, where 28 missed it before, and the night is 3 and 12% longer on the two seeds. Short nights do not change.

Every figure is **simulated**, and is a single run. No real night has tried this.

## Problem

The real 1 TB night's small jobs had a 95th percentile of 127 s. The predictor showed the same, 138 s, at `f7d5e9f`:

    bench/reference.py night DIR --seed 77031 --shrink 60      # then 40, 20, 15, 10, 7, 5 and 3 nodes of 4 cores, and no outage
    braid lab predict DIR --step 200ms --waits

The slow ones were all `skus`, which scans a whole table and takes 6 s on the idle cluster (the same jobs, 20 s apart; the other kinds take 3 to 5 s). Its rank is about 0.6 s of the
cluster, which makes it the largest of the short jobs. Large jobs have two thirds of the slots. The rest go by least work left, to small jobs, medium ones, and
those stages of large ones that are short. While jobs arrive, that third is too little, and least work first starves the largest.

## Options

A job is *brief* with under a second of the cluster's work left. The last two columns are what the choice costs where links bind (`bench/model.py`, scale 2, `--cores 32`).

| | 95th percentile, s | Over the target | Makespan, s | `night` 270050, s | `backlog` 270051, s |
|---|---|---|---|---|---|
| As it was | 94 | 28 | 404 | 88 to 91 | 95 to 100 |
| Brief jobs always first | 12 | 1 | 410 | 131 | 131 |
| First, on half of the slots | 31 | | 407 | 95 | 111 |
| First, while at most 12 of them wait | 40 | | 429 | 89 | 99 |
| First, while large jobs have 20 s queued for each slot (`4add725`) | 55 | 33 | 411 | 90 | 100 |
| First on 0.8 of the slots, from then until the large jobs have gone (`0f5d7f0`) | 32 | 29 | 433 | 90 | 100 |
| The same from 10 s, on 0.9 (`ee4fd74`) | 18 | 8 | 420 | 93 | 104 |
| **The same from 14 s** (`9d5915f`) | 19 | 11 | 415 | 90 | 100 |

The second to fourth rows were switches in a scratch build, and have no commit. Only "always first" meets the target, and it makes short nights a third longer or more: their
links stand idle while the small jobs run. So the choice goes by how long the large jobs' queue is. If it is short, nobody waits long behind it.

**The threshold is fitted.** 14 s is the lowest that I tried at which four short nights played exactly as with 30 s. At 10 s they took up to 10% longer.

| Before; after | 95th percentile, s | Makespan, s |
|---|---|---|
| The 1 TB night, seed 11 | 77; 20 | 390; 436 |
| Scale 420 on 1,000 nodes of 8 cores (`--seed 2 --shrink 20`, `--step 500ms`) | 13.6; 13.6 | 536; 545 |

With 8,000 cores there was nothing to mend. The full size was not played. To give up the small jobs for the night's end, raise `longSpell` in `lead/schedule/tuning.go`.

## What failed

- **Only the starved ranks first** (a quarter of a second to one). The smallest jobs then waited behind them: their median went from 9 to 72 s.
- **Counting a scan's slot time at an eighth,** so that `skus` would be small. Large jobs' scans became small too, and the median went from 7 to 30 s.

## Found on the way

With the new shuffle this night took 2,507 s in place of 403. The lead guessed a combine's input from its band's number of groups. Where keys follow the sites, one band spans all the other
sites' groups and holds nothing, yet was guessed at most of the share. The simulator charges by that guess, and the scheduler judges stragglers by it. It now goes by the number of bands (`ba70fea`).

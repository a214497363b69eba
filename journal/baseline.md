# The baseline

The first whole version is commit `74c7249`. It has plain matching over direct links as its default,
pieces compressed with zstd, the second copy sent as it is, and no join filters. It is not as plain as a first version
might be: links were paced, and the planner already split joins, subqueries and windows. That makes it a harder yardstick.

Scale 1, seed 1, single runs on a 32-core machine that other work kept at a load of 100 to 250. These runs wait on
links, not processors, so the load matters little; `night` is the most exposed.

    bench/make.py common-keys DIR --seed 1
    braid lab run DIR --out OUT --placement matching && bench/judge.py DIR OUT

| Scenario | Placement | bad | Makespan | Ideal | Over ideal | On the links |
|---|---|---|---|---|---|---|
| `common-keys` | `matching` | 0 | 128.9 s | 36.4 s | 3.55 | 1,420 MB |
| `common-keys` | `single` | 0 | 324.6 s | 36.4 s | 8.93 | 1,965 MB |
| `common-keys` | `hash` | 0 | 347.1 s | 36.4 s | 9.55 | 1,803 MB |
| `night` | `matching` | 0 | 105.7 s | 41.6 s | 2.54 | 1,650 MB |

Hauling the input to the best site would take 375 s and 362 s. In the night, small jobs waited 4.2 s at the median and
6.3 s at the 95th percentile.

**What it showed.** One merge site is barely better than hauling, since this rollup hardly shrinks its rows. Plain matching is
2.5 times better than either yardstick on this seed, and still 3.5 times off the ideal: it cannot go round a slow link.

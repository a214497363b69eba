# What slices gained when they were first measured

These are the runs that [the manual](../docs/slices.md) sums up. [The benchmarks](../docs/performance.md) have the later ones.

These are the scored nights of [`bench/days.py`](../bench/README.md#several-days) on seeds 5301 to 5303, with `571efa79` and `c59396b0` in turns. Four clusters shared 32 cores.
The older commit ran only the last two nights' jobs, and only the newer one's answers were checked. A busy host slowed the runs marked *, which flatters their gain.

| Scenario | Seconds after the last load, before | With slices | Times faster | Target | The night's MB, before | With slices |
|---|---|---|---|---|---|---|
| `windows` | 84*, 68, 74 | 32, 36, 35 | 2.7*, 1.9, 2.1 | 2.5: **missed** | 222 to 224 | 77 to 84 |
| `short-days` | 38*, 45*, 92 | 25, 21, 51 | 1.5*, 2.1*, 1.8 | 2.5: **missed** | 156 to 175 | 47 to 66 |
| `windows --changed 0.5` (seed 5301) | 73 | 61 | 1.2 | | 228 | 136 |
| `windows --changed 1` (seed 5301) | 82* | 69 | 1.2* | 0.95 | 217 | 195 |
| `all-at-once` (`df055b9c`, seeds 5202 and 5203, six clusters) | 77*, 76* | 83*, 74* | **0.94**, 1.02 | 0.95 | 220, 232 | 223, 219 |

![The gain falls from about two times to little as more of the jobs are new](pictures/slices.png)

    bench/plot_bars.py journal/pictures/slices.yaml journal/pictures/slices.png

- In `windows`, the night before made the slices, and took 1.1 to 1.5 times as long as without.
- **The scored night is the best of a window's first month,** if the job takes over a sixth of the day. In [eight nights on six cores](slices-waves.md#eight-nights-of-windows), with faults, nights 4 to 7 took 34, 50, 54 and 119 s, and a cold one 77.
  There the 30 days of sensors sent 5 to 7 MB in place of 40 to 51, by the job's own count. The target is 6 times fewer.
- A whole day of `short-days` sent 1.3 to 1.5 times the bytes, and its slowest link 1.5, **1.9** and 1.0 times. The target is 1.7. On the third seed, loads fell behind under both commits.

The following are single runs of one rollup on three to five sites, by `bench/slices.py`, which checks every answer.

| Trial | With slices | Against | Target |
|---|---|---|---|
| After the last of 24 loads (`rerun`, seed 5106) | 3.6 MB, 1.6 s | 30.4 MB and 6.4 s the night before | 8 times fewer bytes: met |
| A rerun after 100 late rows | 3.5 MB, 1.4 s | 29.0 MB and 7.1 s with `no-slices` | 8 times fewer bytes: met |
| After a site with slices is lost (`lost-home`, seed 5107) | 13 MB, 5.0 s | 5.1 MB and 2.2 s before; 55 MB and 8.4 s without slices | 1.1 times as long: **missed** |
| The 400th night (`nights`, seed 5103) | 0.6 s, 134 MB of disk, 555 MB of memory | 1.0 s, 115 MB and 468 MB at the 50th | flat: nearly |

Over those nights, disk use swung between 57 and 144 MB, and memory stayed between 518 and 569 MB from the 100th on.
The ledger's backup grew to 1.7 MB by the 300th night, and then levelled off at 1.8 MB. The ledger keeps its last 5,000 revisions.

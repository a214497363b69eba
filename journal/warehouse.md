# The benchmark `warehouse`

## The problem

`days` was the main job's score, and it hid the largest gaps. Its jobs read only loaded tables, and never each other. One staging table and a rollup of it took 241 s on its links,
where its whole cold night took about 65. Hamburg's last hour was 2% of its day and not 4.2%, which flattered all work ahead. Its new jobs were written by hand, with the keys of the old ones.

`warehouse` was written without reading the code of copies, and uses only commands that c29452b6 has, except `braid policy --copies`. [The benchmark's README](../bench/README.md#the-main-job-warehouse) describes it.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to fit three days in eight minutes | All links are eight times faster, and hours as much shorter, until 21:30 of the last day | Links of 10 Gbps: a day's capacity would be unlimited, and braid would see other ratios between links than the night has. Fewer rows on earlier days: the windows and the caps on slices would be wrong |
| How fast the links are | Scaled for each seed until plain partial results need 58 s | Fixed rates: `backlog`'s seeds differ twofold, so some would miss 100 s and others overrun |
| How to count new work | By each job's partial results and output, which DuckDB measures before the run | By braid's own bytes: the night would then depend on the binary |
| What an edit counts as | The job and all that it feeds | The job alone: 15% could then invalidate half of the night |
| Which keys new jobs have | Any column with many values, or the time to the second, on a table drawn by its rows | The recurring jobs' keys, which would flatter copies |
| How a day ends | Each loader seals it | Trusting the last hour's arrival, which is unsafe where an hour comes as four files |
| Iceberg's commits | Made ahead with pyiceberg, and revealed by renaming each metadata file | Committing during the day, which would put Python's time into the score |
| Earlier days' files | Four for each table and site | Hourly files: converting them took 70 s of four cores for one day |
| Unused early work | The 24 hours' bytes beyond those of the same seed's cold run | Braid's own records of what was read, which differ between the commits to compare |

## The cold night at c29452b6

    bench/warehouse.py --braid BRAID_OF_c29452b6 --mode cold --seed N

These are single runs of three seeds that had not been played before, alone on a virtual AMD EPYC with 32 cores. Every output was right.

| Seed | 559278 | 447920 | 681164 |
|---|---|---|---|
| **The night, s** | **114.0** | **125.5** | **123.2** |
| Of that, the last loads and seals | 4.4 | 4.5 | 4.2 |
| The links' bound, s | not computed | 45.2 | 41.1 |
| MB at night; in 24 hours; on the slowest link | 588; 634; 7.5 | 595; 639; 5.3 | 554; 601; 7.7 |
| CPU seconds at night; in 24 hours | 483; 986 | 603; 1,124 | 516; 1,027 |
| Peak disk, GB | 6.6 | 6.1 | 6.1 |
| Loads: median; 99th percentile, s | 1.3; 6.1 | 1.1; 2.6 | 1.6; 3.4 |
| Midday queries, likewise | 2.6; 3.3 | 2.2; 3.4 | 2.8; 3.6 |
| New work by braid's own bytes, where 15% was drawn | 17% | 16% | 16% |
| The second night, on links eight times as fast, s | 41 | 39 | 47 |
| Outputs checked | 195 | 196 | 197 |
| The whole run, s | 474 | 453 | 461 |

The first seed ran before two changes to the harness: the lab now starts while the data is written, and the bound now counts only the winners of `min` and `max`.
The second seed's cores waited 1,077 s in all for their host, and the others' 32 and 76 s. An earlier run (seed 11), with links that were a tenth faster, took 101 s in a run of 491 s.

The cores are 85 to 87% idle in the night, and faster links cut it to a third, so the links bind. **But that third is a floor of its own.** One chain ends every night:
`stg_scans` after 78 to 87 s, `fct_journeys` 11 or 12 s later, the `MERGE` 19 to 23 s after that, and the last mart in 5 to 9 s more.
A night six times as fast has 20 s for those four steps and the last loads. Round trips and commits weigh some thirty times more here than in a night of an hour.

With `--plant`, one changed value among 134,206 rows of `dim_parcels` was reported, and likewise on a second seed. Those were runs of the small form, as were the only ones with `--new 0`, `50` and `100`,
`--speed 100` and `--earlier 3`. Neither `--form slow` nor `--earlier 29` has been played.

The first version of copies (f5203ab8, seed 559278) took 101 s and sent 547 MB at night and 886 MB in 24 hours. It made no copy of the largest table, and sent the staging tables whole.
At 3c3709c8, one run of seed 447920 took 65.5 s, or 1.9 times less than cold. It sent 228 MB at night, 1,194 MB in 24 hours (1.9 times cold's) and 12.6 MB on the slowest link (2.4 times).
`stg_payments` still sent 37 MB, and the `MERGE` took 27 s and 30 MB. The day before sent 1,348 MB against 474, which the score does not count. Every output was right in both runs.

## The bound

`ideal_s` sent every partial row to a reducer and every output whole to a second site. `bound.py` is a linear program over merge trees, relays and second sites, whose sizes DuckDB measures.
An earlier study solved the same program with the sizes in the logs of a patched braid, and with the generator's entropy. That cannot score another scenario or another engine.

| `backlog` at scale 0.5, seconds | Seed 910201 | Seed 910202 |
|---|---|---|
| Braid, as published | 39 | 69 |
| `ideal_s` | 63 | 124 |
| With merging on the way, keys left at home, second copies as differences, and tighter Parquet | 39 | 82 |
| **And with only the winners of `min` and `max`, and one join's filter: `bound_s`** | **29** | **59** |
| The earlier study's bound, from braid's own sizes | 22 | 43 |

So `bound_s` is still a third kinder than that. I did not find out which jobs make up the difference. Measuring it takes about twice as long as the ideal did.

## What was retired

`days` and `short-days` are gone, and c29452b6 has them. `windows` and `all-at-once` stay, since `warehouse` has no window over seven days, and no night whose logs all come at once.

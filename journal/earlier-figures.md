# Figures from earlier commits

This was the text of [the benchmarks' page](../docs/performance.md) until [the newer comparisons](days-and-rivals.md) replaced it. Each figure names the commit at which it was taken.
[The page on scale](runs-at-scale.md) has the current simulated and many-machine results.

Every figure here is **measured** on real processes and shaped links, unless it says simulated. Every figure's run was checked by
[the judge](../bench/README.md), and had `bad=0`. The *ideal* is the least time for the links to carry each site's pre-reduced
result as sorted Parquet, with foresight and free compute. Braid can beat it only by sending fewer bytes.

CPU figures from commits up to 571efa79 are 4 to 37% too low, since their meter left out the tasks of nodes that the lab killed.
[The journal](past-measurements.md) compares earlier commits with each other.

![Braid takes 0.2 to 1.2 times the ideal; hauling the input over direct links takes 4 to 37 times](pictures/runs.png)

That hauling uses no relays, so one slow link sets its time. [With relays](#against-clickhouse-and-bespoke-pipelines) it does much better.

    bench/run NAME --seed N --scale X          # one line of runs.txt
    bench/plot.py journal/pictures/runs.txt journal/pictures/runs.png

## Every scenario

Medians of three fresh seeds at `7ac5cb8`, with the worst run in brackets; [runs.txt](pictures/runs.txt) has each. The first six are at scale 1, `joins` at 3 and `night` at 2.
At most two labs shared the 32 cores, and the input was read from memory.

| Scenario | Over ideal | Target | Makespan | On the links | CPU | Faster than hauling over direct links |
|---|---|---|---|---|---|---|
| `common-keys` | **1.01** (1.03) | 1.0 (1.6) | 30 (36) s | 1,227 (1,252) MB | 365 (398) s | 8.7 times |
| `scattered-keys` | **1.06** (1.14) | 1.0 (1.6) | 48 (59) s | 1,924 (1,969) MB | 504 (600) s | 5.1 |
| `regional-keys` | **1.09** (1.21) | 1.0 (1.6) | 52 (56) s | 1,417 (1,473) MB | 530 (562) s | 5.6 |
| `uplink` | 0.81 (0.92) | 1.3 (1.6) | 51 (57) s | 1,174 (1,190) MB | 508 (518) s | 5.5 |
| `drift` | 0.98 (1.12) | 1.3 (1.6) | 42 (44) s | 1,308 (1,313) MB | 435 (498) s | 11 |
| `skew` | 1.01 (1.01) | 1.3 (1.6) | 60 (60) s | 1,156 (1,169) MB | 472 (503) s | 6.7 |
| `joins` | 0.26 (0.36) | 0.6 | 22 (25) s | 219 (223) MB: 9% of the partials | 395 (418) s | 137 |
| `night` | 0.64 (0.94) | 1.0 | 62 (72) s | 1,782 (1,823) MB | 1,233 (1,311) s | 20 |

Braid needs its processors: when three labs and their judges shared the cores, it was up to 1.7 times slower.

The three rollups miss 1.0. With scattered and regional keys the largest site must send each row once, which alone takes 0.9 of the ideal
([why fewer bytes do not help](keys-at-home.md)). Outside these seeds, `drift` with seed 2 has taken 1.75 to 2.3 times its ideal ([why](drift.md)).

## `night` at scale 1

Medians of seeds 884201 to 884203 at `1c3396e0`, with the worst run in brackets, on a machine of 32 cores that ran nothing else (a virtual AMD EPYC with 128 GiB).
In each night one node is killed, one is paused and one is wiped. CPU is that of all nodes and their tasks during the night, killed nodes included.
Bold figures miss their targets. [The journal](night-against-571efa79.md) has every run, in turns with `571efa79`.

    bench/run night --seed N --speed X --keep RUN && bench/waits.py RUN

| | `--speed 1` | `--speed 40` | Target |
|---|---|---|---|
| Makespan; jobs arrive for 30 s | 34 (43) s | 31 (35) s | |
| Over ideal | 0.73 (**1.06**) | | 1.0 |
| On the links | 893 (957) MB | 1,490 (1,540) MB | |
| CPU | 664 (675) s | 428 (452) s | |
| Over that of `571efa79` | 0.81 (0.84) | 0.72 (0.78) | |
| Over that of plain DuckDB on one thread | | **4.8 (5.4)** | 2.5 |
| Small jobs' median | 1.6 (2.0) s | 1.6 (1.7) s | 4 s |
| Their 95th percentile | 3.9 (8.6) s | 3.7 (**12.5**) s | 10 s |
| The slowest of the 150 | 4.6 (12.8) s | 5.0 (12.9) s | |
| Loading 1.8 GB | 12 (17) s | 15 (17) s | |

## Small jobs on an idle cluster

`bench/trips.py --seed N` submits at each of seven sites with 200 ms round trips, and gives the median over the sites, with the client's own time.
These are medians of the same three seeds at `1c3396e0`, on 14 cores of that machine. No seed differed from them by over 0.02 s ([every run](night-against-571efa79.md#small-jobs-on-an-idle-cluster)).

| | `braid submit --wait` | `braid sql` | psql | `CREATE TABLE` in `braid sql` |
|---|---|---|---|---|
| A small rollup | 0.89 s | 0.98 s | **1.06 s** | 0.90 s |
| Its top 20 rows | 0.88 s | 0.98 s | 0.91 s | 0.89 s |
| A join with a small table | 0.89 s | 0.98 s | 0.91 s | 0.88 s |
| Target | 1.0 s | 1.0 s | 1.0 s | 1.3 s |

## `backlog` at scale 1

Medians of seeds 863101 to 863103 at `2f38a6f7`, with the worst run in brackets, on the same kind of machine and with the same CPU meter.
[The journal](cost-of-the-five-rules.md) has every run.

    bench/run backlog --seed N --scale 1 --keep RUN && bench/waits.py RUN

| Scenario | Over ideal | Makespan | On the links | CPU | Small jobs' median | Their 95th percentile | Loading 1.8 GB |
|---|---|---|---|---|---|---|---|
| `backlog` | 0.50 (0.53) | 127 (163) s | 795 (871) MB | 1,025 (1,136) s | 11.9 (12.3) s | 19.3 (19.4) s | 24 (27) s |

## `backlog` at scale 2, and `hosting-backlog`

These are single runs on the same kind of machine, in turns with `571efa79`. Bold figures miss their targets ([why](feeding-links.md)).

| Scenario | Seed | Makespan | Over `571efa79` (target 0.77) | Over `bench/optimum.py` | Small jobs' median (5 s) | Use of the largest site's links |
|---|---|---|---|---|---|---|
| `backlog --scale 2` | 5202 | 127 s | **0.96** | 1.22 | **11.0 s** | 80% |
| | 5203 | 129 s | **0.95** | 1.10 | **10.8 s** | 83% |
| `hosting-backlog --scale 1` | 5202 | 133 s | **1.02** | | **11.1 s** | 97% |

## Bad links, fast links and many sites

These ran on four or five cores of a busy machine. A job's share of its link counts headers, and is given for its median second and for all of it.

| What | Result | Target |
|---|---|---|
| A job on 100 Mbps and 150 ms, with 0.5% loss (`bench/cliffs/bad_links.py 100 150 0.5 200`), one run | 91% of the rate; **74%** over the whole job | 85% |
| The same at 600 ms, with no loss, two runs | **78** and 82%; **63%** over the whole job, whose start and end take 9 s | 80% |
| A gateway that sends and receives 2 Gbps at 186 ms, beside busy tasks on all four cores (`go test ./internal/run/wan -run - -bench LinkBusy/nice-5/2000`), four runs | 85 to 94% | 85% |
| Two such gateways on those cores (`LinkBusy/both-ways/2000`), three runs | **57 to 83%** | 85% |
| The first exchange of 20 sites (`bench/cliffs/sites.py 20`), three runs | 6.5 to 6.8 MB, or 1.1 to 1.2 times the third's bytes | twice |

The journal has the rest, for [links](bad-links.md) and for [probes](probe-budget.md).

## Slices

[The page on slices](slices-measured.md) has their gain and its price. They gain nothing for new jobs, nor if all logs land at once and jobs read only those.

## Half an hour without the largest site

With Hamburg dark for the true half hour, `outage` sent **1.37** times `backlog`'s bytes at scale 1 (target 1.3). After Hamburg's return it took **1.31** times what that site's links needed
(target 1.2), on only four cores. None of an earlier night's 200 outputs was copied again ([the runs](outage.md#the-true-half-hour)).

## A night of 1 TB on 100 machines

Single runs on virtual machines of four cores, with four node faults ([the steps](../bench/README.md#on-separate-machines)). Plain DuckDB checked all 200 answers of each.
[The journal](terabyte-night.md) has the rest, and says how the first column's method differs. The last run's machines seem to have been a tenth slower than those of the one before.

| | `36a4672` | `8a116cb` | `2d778ee` | Target |
|---|---|---|---|---|
| Makespan; over the ideal | 415 s; 2.9 | 188 s; 1.29 | 209 s; **1.44** | 1.3 |
| CPU seconds | 87,300 | 36,000 | 41,200 | |
| Bytes moved inside sites, over the input | 10.6 | 2.0 | 2.1 | 4 |
| Bytes written, over the input | 13 | 3.8 | 3.9 | 5 |
| Peak scratch and output, over the input | 4.0 | 0.85 | 0.92 | 2 |
| The worst job's CPU, for ten times the data | 48 times | | **24**; of the large jobs **13.8** | 12 |
| Links of over 1 Gbps, while data waited | 38% | **49%** | **36%** | 85% |
| Small jobs: median, 95th percentile, slowest | 6.0, 127 s | 3.5, 6.1, **10.2 s** | 3.5, 5.4, 7.9 s | 10 s |

On one machine, in three turns with `36a4672`, `903826a` took **0.65** of the CPU for `night --scale 2 --speed 40` (0.49 to 0.99; the target is 0.5), and 0.86 for `strangers` (0.82 to 0.97).
The night ended sooner, in 38 s against 55 at the median, but its median job waited 4.4 s against 3.1.

## Comparisons

![Spark takes 9 to 14 times as long as braid; 1,000 nodes take as long as 250 with a quarter of the work](pictures/comparisons.png)

    bench/plot_bars.py journal/pictures/comparisons.yaml journal/pictures/comparisons.png

### Against ClickHouse and bespoke pipelines

The rivals in [bench/rivals](../bench/README.md#rivals) run on the same links. The pipelines are model-written for these very jobs. They know every link's future rate and the size of
every partial result, and they meet no faults. These are single runs at `571efa79`, with seeds 740101 and 740102, on eight busy cores; read ratios between 0.75 and 1.3 as ties.
[The journal](rivals.md) has every run.

    bench/rivals/run haul-relay backlog --seed N --scale 0.5

| Rival | Workload | Its time over braid's |
|---|---|---|
| Haul the columns that jobs read to one site (`haul`) | `backlog`, scale 0.5 | 9.4, 11.5 |
| The same, with relays (`haul-relay`) | | 2.3, 3.3 |
| Partial results written for each job, merged at one site, with relays (`one-relay`) | | 1.4, 1.8 |
| A static copy, tuned to these jobs, of braid's design (`all`) | | **0.75, 0.93** |
| `haul`, on links that are 40 times as fast | seed 740101 | **0.59** |
| ClickHouse 18.16, with Distributed tables | five single jobs, scale 0.25 or 0.5 | 4.5 to 7.9 |

Braid pays off only where the links bind, and it needs its cores. On 32 quiet cores, with `backlog` at scale 2 and seeds 740300 to 740302, braid took 250, 125 and 154 s, and `all`
took 289, 174 and 184 s. Braid used over twice the pipeline's CPU, and its small jobs waited 12 to 14 s at the median, against 7 to 10.

### Against Spark

One pair of runs each, at scale 1, on the same links and slots; `common-keys` at `2c3af94` and `night` at `9f03512`. [What Spark gets for free, and what hampers it](spark.md).

    bench/spark/run NAME --seed N

| Scenario | Seed | Spark | braid | Ratio (target 5) | MB on the links | Small jobs' median |
|---|---|---|---|---|---|---|
| `common-keys` | 9101 | 331 s | 24.4 s | 13.6 | 1,736, 1,211 | |
| `night` | 9201 | 297 s | 33.4 s | 8.9 | 1,886, 806 | 47.6 s, 1.9 s |

### Against one reducing site

`common-keys` at `2c3af94`, with `--placement single`. The model's ratio is from `bench/single.py common-keys SEED --scale 0.1`.

| Seed | 9101 | 9102 | 9103 | 9104 | 9105 | Median |
|---|---|---|---|---|---|---|
| `single` | 295 s | 214 s | 176 s | 333 s | 247 s | |
| over `priced` | 12.1 | 7.2 | 5.8 | 10.8 | 7.1 | 7.2 |
| the model's ratio | 13.7 | 7.3 | 6.2 | 14.8 | 6.6 | 7.3 |
| share of the model's (target 75%) | 88% | 98% | 93% | **73%** | 108% | 93% |

With parts turned off, in single runs of `common-keys --seed 7101 --scale 0.5` at `b84cf4e` (ideal 17.0 s):

| `--placement` | `priced` | `priced,no-prices` | `priced,no-merging` | `priced,no-packing` | `priced,no-relays` |
|---|---|---|---|---|---|
| makespan | 16.0 s | 17.2 s | 18.4 s | 19.3 s | 30.3 s |
| on the links | 654 MB | 644 MB | 761 MB | 721 MB | 584 MB |

`no-rematching` takes 3.4 times the ideal of the real-speed drift, against 1.21. [Each saving of bytes](cost-of-savings.md) has its CPU cost.

## Many loads and many jobs

These are single runs of [bench/cliffs](../bench/cliffs/README.md), with three sites on four cores of a busy machine. Bold figures miss their targets.

| What | Result | Target |
|---|---|---|
| One more load after 200, 3,000 and 182,000, in the ledger alone (`MicroBatches`) | 11, 10 and 15 ms of CPU; the node then keeps **598 MB** | 50 ms and 100 MB |
| A load on real nodes, among the first and the last 432 of 3,024 (`loads.py`) | 186 and 197 ms of the cluster's CPU | the same |
| One row is loaded into today while 200 jobs wait for yesterday (`waiting.py`), two runs | 0.17 and **0.62** CPU s; **2.1 and 3.4** if it begins a partition | 0.5 |
| Jobs that only wait (`backlog.py`); an idle cluster takes 0.16 cores | 0.21 cores for 10,000 without the slicer; **0.44** for 7,000 with it | 0.3 |
| 7,000 jobs are released at once (`backlog.py`), for the first 44 s | the first submitted ends after **5.1 s**; 11 to 14 end a second, against 17 for 200 jobs | 3 s |
| A small job on nights 1 and 30, with 2,000 partitions a night (`nights.py`) | 0.46 and 0.50 s; the first job after a load 0.69 and **1.29 s** | no growth |
| A fourth site, 240 ms away, is drained of small loads (`drain.py`), on three cores | 5,000 loads in **147 s**, with all sites that far apart and the cores shared with other work | 5,000 in 120 s |

The journal has the causes, for [loads](many-loads.md) and for [jobs](many-jobs.md).

## Queries that are hard to split

These are single runs of `bench/cliffs/shapes.py 50`: 50 million rows at three sites, with two slots of 256 MB each, on three cores of a busy machine.

| Query | On the links | CPU |
|---|---|---|
| `arg_max(tag, id, 3)` for 100 keys; `arg_max(tag, id)` | 0.08 MB; 0.07 MB | 6.2 s; 5.7 s |
| `fsum` for 100 keys | 0.04 MB | 2.3 s |
| `GROUP BY tag COLLATE nocase`, with about 30 million groups | 18 MB | 44 s |

On 12 quiet cores at `1c3396e0`, a window over those rows took 7.0 s with many partitions, **18.0 s** with three, and 9.8 s with none ([how](windows-by-range.md)).
Those are medians of [three runs](night-against-571efa79.md#windows). The second also carries a string, and misses the target of twice the first.

## Elsewhere

| What | Result | Where |
|---|---|---|
| 1,000 nodes on 125 machines, 100 GB, ten nodes failing, a site dark for a minute (`bench/spread.py`, `2c3af94`) | 108 and 116 s, 0.75 and 0.80 times the ideal; 1.02 times a quarter-size run; a lead's busiest 5 s took 0.93 cores | [thousand-machines.md](thousand-machines.md) |
| 1,000 nodes on one machine (`7a7201f`) | ready in 14 to 56 s; 21 MB each; 23 kbit/s on an idle link | [thousand-nodes.md](thousand-nodes.md) |
| One matching of 600 groups among 64 sites (`go test ./internal/decide/place -run - -bench ManySites`, one core of a busy machine, `b9466452`) | 0.21 to 0.37 s, or **0.65 s** if it would move groups (target 0.3); under 0.03 s among 7 sites. Among more than 8, other jobs do not wait for it | [many-sites.md](many-sites.md) |
| After links fall (`bench/moved.py`, the three `drift` runs) | work leaves a link in 2 to 3 s at the median, and **7 s** at worst; a link that grew is filled in 2 s, and **7 s** at worst (target 5); 0.3% is sent again | [drift.md](drift.md) |
| 1 Gbps falling to 200 Mbps halfway (`bench/run real-drift`, `1faccd8`) | 1.21 times the ideal; a first version of the scenario gave **1.76** | [drift.md](drift.md) |
| One link of 2 Gbps and 200 ms, under TLS (`go test ./internal/run/wan -run - -bench LinkFull/2000`, `7ac5cb8`) | 90 and 96% of its rate | [pacing.md](pacing.md) |
| A ledger write while all links are full (`-bench Ledger`, `7ac5cb8`) | 1.97 and **2.10** times its idle time, at the 99th percentile (target 2); 6 to 9 times while the links first fill | [pacing.md](pacing.md) |
| TPC-H and TPC-DS | all 121 queries equalled DuckDB's answers at scale factor 1 (`-tpc 1`, `2afdd92`) | [join-order.md](join-order.md), [sending-less.md](sending-less.md) |
| CPU time over plain DuckDB's, on unshaped links (`bench/cpu.py`, three runs on four busy cores, `c5532c77`) | large splits **2.9 to 3.8** (target 1.3); TPC-H **2.7** (target 2), and its worst query **5** (target 4) | [kernel-cpu.md](kernel-cpu.md) |
| What a fault costs a job | a node 0 to 1 s; a lead or a driver 1 to 4 s; a dark site its outage and 0 to 2 s | [chaos.md](chaos.md#what-a-fault-costs-a-job) |
| A restart at 85% of a job (`bench/restart.py`, a small `common-keys`, `419b456`) | the largest site 1.02 to 1.04 times the job's wide-area bytes, the whole cluster 1.09 to 1.11 (target 1.15) | [restart.md](restart.md) |
| The 5 TB exchange at full size, **simulated** (`bench/reference.py exchange`, `8241ddb`) | 0.51, 0.74 and 0.81 times the ideal | [predictor.md](predictor.md) |
| The 60 TB night, **simulated** (`bench/reference.py night`, `8241ddb`) | 1.7 hours for seed 2. Seeds 1 and 3 **did not finish** at full size; with a twentieth of the data the three give 2.1 to 2.6 hours, multiplied back | [predictor.md](predictor.md) |
| The predictor against real runs (`2c3af94`) | within 20% for 40 of 43, the 1,000 nodes among them; up to **32%** too hopeful for the rest | [predictor.md](predictor.md) |

## The manual's figures of fb63f76d and before

That commit is not in this history. Unless a section says otherwise, the machine had 32 cores, and three numbers are three seeds. [The journal of those runs](days-and-rivals.md) has each one.

### A night of new jobs

In `backlog`, 200 jobs wait at the start, link rates swing fourfold, and nodes fail. The input is 0.9 GB, and the seeds are 910201 to 910203.
The three pipelines are model-written for these very jobs. They know every link's future rate, meet no faults, and neither encrypt nor checksum. They cannot run `days`.

    bench/run backlog --seed N --scale 0.5
    bench/rivals/run all backlog --seed N --scale 0.5

| Engine | Seconds | Its time over braid's | Small jobs' median, s | CPU seconds |
|---|---|---|---|---|
| Braid | 39, 69, 69 | | **9.9, 18.0, 7.8** (target 5) | 525, 583, 517 |
| Braid at `571efa79` | 45, 66, 73 | **1.17, 0.96, 1.07** (target 1.3) | 18.5, 14.1, 10.4 | 733, 705, 628 |
| Braid's first version, `74c7249`* | 106, 184, 169 | 2.7, 2.7, 2.5 | 18.4, 20.8, 19.1 | 751, 843, 776 |
| Copy the needed columns to one site, with relays (`haul-relay`)* | 191, 199, 201 | 4.9, 2.9, 2.9 | 54, 76, 38 | 269, 245, 189 |
| Merge partial results at one site, with relays (`one-relay`)* | 94, 130, 105 | 2.4, 1.9, 1.5 | 5.3, 5.0, 4.3 | 214, 224, 181 |
| A fixed plan of braid's design, tuned to these jobs (`all`) | 47, 72, 72 | **1.22, 1.05, 1.05** (target 1.6) | 2.7, 3.3, 5.1 | 181, 176, 160 |

At scale 2, `8134589f` took 139, 205 and 155 s where `c29452b6` took 140, 226 and 163, [in turns](cold-regression.md). That is **1.01, 1.10 and 1.05** times as fast, against a target of 1.4.
It used 6 to 18% more CPU time, and its small jobs' median was **12 to 14 s,** against 9 to 12.

In the table braid about ties with the best pipeline, on three times its CPU time, and its small jobs wait longer.
The engines marked * shared the machine with each other, which may have slowed them. The others ran alone, in turns.
The two older commits' CPU meter reads 4 to 37% too low. The targets were set for scale 2, where [earlier runs](earlier-figures.md#backlog-at-scale-2-and-hosting-backlog) missed them too.

### Single jobs against ClickHouse

ClickHouse 18.16, which is Debian's build and is old, has a server at each site, Distributed tables, and queries written for each job. It merges at one site, so one slow link sets its time.
No such queries exist for `backlog` or `days`. The seeds are those of `backlog`, and both engines shared the machine with other runs.

    bench/rivals/run clickhouse common-keys --seed N --scale 0.2 --speed 0.25
    bench/rivals/run clickhouse joins --seed N --scale 0.5 --speed 0.25

| Workload | ClickHouse, s | Braid, s | Its time over braid's | ClickHouse's CPU seconds | Braid's |
|---|---|---|---|---|---|
| One large rollup | 167, 290, 213 | 26, 27, 27 | 6.4, 10.6, 7.8 | 40, 38, 39 | 201, 204, 173 |
| Four large joins | 65, 144, 86 | 10.4, 9.3, 8.9 | 6.2, 15.5, 9.7 | 40, 38, 32 | 83, 78, 70 |

### Small jobs on an idle cluster

`bench/trips.py --seed N` submits a job at each of seven sites that are 200 ms apart. It gives the median over the sites, and includes the client's own time.
These are medians of seeds 910301 to 910303 at `a85d6d57`, on six cores. No seed differed from them by over 0.04 s.

| Seconds | `braid submit --wait` | `braid sql` | psql | `CREATE TABLE` in `braid sql` |
|---|---|---|---|---|
| A small rollup | 0.89 | 0.98 | **1.09** | 0.90 |
| Its top 20 rows | 0.89 | 0.98 | 0.90 | 0.89 |
| A join with a small table | 0.89 | 0.98 | 0.91 | 0.89 |
| Target | 1.0 | 1.0 | 1.0 | 1.3 |

### Measured at earlier commits

These have not been measured again. Each link leads to the runs, with their method and their machine, which was often a few busy cores.

| What | Command | Result | Target |
|---|---|---|---|
| [Spark stretched over the sites](earlier-figures.md#against-spark), one run each | `bench/spark/run` | 8.9 times braid's time for a night, and 13.6 for a rollup | 5 |
| [Braid with one reducing site](earlier-figures.md#against-one-reducing-site) | `bench/run common-keys --placement single` | 5.8 to 12.1 times braid's time | |
| [Copying to one site on fast links](rivals.md), on eight cores | `bench/rivals/run haul backlog --speed 40` | 0.59 of braid's time | |
| [A night's CPU time on fast links](night-against-571efa79.md) | `bench/run night --speed 40` | **4.8 to 5.4** times plain DuckDB's | 2.5 |
| [Its small jobs, while nodes fail](night-against-571efa79.md) | `bench/waits.py` | a median of 1.1 to 1.7 s, and a 95th percentile of 2.6 to **12.5 s** | 4 s and 10 s |
| [CPU time on large splits](kernel-cpu.md) | `bench/cpu.py large-splits` | **2.9 to 3.8** times plain DuckDB's | 1.3 |
| [CPU time on TPC-H](kernel-cpu.md) | `bench/cpu.py tpch` | **2.7** times plain DuckDB's, and **5** for the worst query | 2 and 4 |
| [Loading text](parsing-once.md) | `bench/loads.py large` | **36 to 51** MB of CSV in a CPU second, or **65 to 92** of JSON | 100 |
| [Ten rows of a finished table](direct-reads.md) | `bench/reads.py` | 0.47 to **0.60 s** | 0.5 s |
| [A link that loses 0.5% of its packets](earlier-figures.md#bad-links-fast-links-and-many-sites) | `bench/cliffs/bad_links.py` | 91% of its rate in the median second, and **74%** over the job | 85% |
| [A link with a round trip of 600 ms](earlier-figures.md#bad-links-fast-links-and-many-sites) | the same | **78** to 82%, and **63%** over the job | 80% |
| [A link of 2 Gbps between two busy gateways](earlier-figures.md#bad-links-fast-links-and-many-sites) | the Go benchmark `LinkBusy` | **57 to 83%** of its rate | 85% |
| [One more load after 182,000](earlier-figures.md#many-loads-and-many-jobs) | the Go benchmark `MicroBatches` | 15 ms of CPU time, and **598 MB** of memory | 50 ms and 100 MB |
| [A load while 200 jobs wait](earlier-figures.md#many-loads-and-many-jobs) | `bench/cliffs/waiting.py` | 0.17 to **0.62** CPU seconds, or up to **3.4** for a new partition | 0.5 |
| [7,000 waiting jobs](earlier-figures.md#many-loads-and-many-jobs) | `bench/cliffs/backlog.py` | **0.44** cores while they wait; once they are released, the first ends in **5.1 s** | 0.3 and 3 s |
| [Draining 5,000 loads from a distant site](earlier-figures.md#many-loads-and-many-jobs) | `bench/cliffs/drain.py` | **147 s** | 120 s |
| [One placement among 64 sites](many-sites.md) | the Go benchmark `ManySites` | 0.21 to **0.65 s** | 0.3 s |
| [A window with three partitions](night-against-571efa79.md#windows), over 50 million rows | `bench/cliffs/shapes.py 50` | **2.4 to 2.6** times as long as with many | 2 |

# Runs at scale

Braid is built for a night of 60 TB on 1,000 nodes. The largest real runs are far smaller, and the full night has only been simulated.

## The largest real runs

The two in this table ran the 200 jobs of `night` on virtual machines of four cores ([the steps](../bench/README.md#on-separate-machines)), and each was run twice.
The ideal is the time that the links would need for plain partial results, with perfect placement.

| Input | Cluster | Faults | Time | Over the ideal | Commits |
|---|---|---|---|---|---|
| [1 TB](terabyte-night.md) | 100 nodes on 100 machines | four nodes | 188 and 209 s | 1.29 and **1.44** (target 1.3) | `8a116cb`, `2d778ee` |
| [100 GB](thousand-machines.md) | 1,000 nodes on 125 machines | ten nodes, and a site for a minute | 108 and 116 s | 0.75 and 0.80 | `2c3af94` |

A [night of 3 TB](three-terabytes.md) ran once on 250 such machines (`a99cbe1c`), with six node faults and a site cut off for a minute. It took 550 s, or 1.13 times the ideal.
Its CPU time and scratch were 3.6 to 4.2 times those of the older 1 TB runs. All 200 jobs finished and 194 answers were right, but **the six largest were not checked.** Slices have not been tried at that size.

[`warehouse` with copies](warehouse-at-size.md) ran once on 30 machines of two cores (`2b55dc21`). Its night over 516 million rows took 199 s, or 2.1 times its CPU time over the cores, and all 66 answers were right.
On 250 such machines its first day failed, and [two later nights](warehouse-at-size-again.md) took 328 and 272 s.

**A fast link is shared among gateways.** Between two sites of six machines, a link of 2 Gbps carried 65 to 85% of what plain TCP did while data waited, against a target of 85%.
That is the mean of each direction in three runs of `bench/spread_link.py` ([the journal](several-gateways.md)). The night above had one gateway for each link.

## The 60 TB night, simulated

The simulator runs braid's own scheduling and placement on 1,000 modelled nodes of eight cores. It has no rows: each task's size and cost
are enlarged from real runs of at most 1 GB. The night is not shrunk, but decisions are made only once a second. Each result is one run, and the seed draws the links.

    bench/reference.py night DIR --seed 1          # add --warm for the third night
    GOGC=400 GOMEMLIMIT=9GiB braid lab predict DIR --step 1s
    bench/optimum.py DIR                           # the links' bound; for the third night, --by-home DIR

| Night | Seed | Simulated time | The links' bound | On the links | Target |
|---|---|---|---|---|---|
| Cold | 1 | 110 min | 58 min | 7.1 TB | 120 min: met |
| Cold | 2 | 102 min | 34 min | 6.0 TB | met |
| Cold | 3 | **125 min** | 124 min; 112 with `--by-home` | 7.4 TB | **missed** |
| Third of three | 1 | 22 min | not computed | 1.8 TB | 30 min: met |
| Third of three | 2 | 15 min | 7 min | 1.5 TB | met |
| Third of three | 3 | 31 min | 21 min | 2.0 TB | **missed** |

- **The cold night** has no slices. Its jobs arrive over 101 minutes, so it cannot end sooner. The largest site is dark from minute 60 to minute 90.
- **The third night** has all 200 jobs submitted at the last load. Its faults are those of the cold night, and begin at minute 35, so a shorter night meets none.
- **No gateway limits a link** in these runs. Add `--gateway-mbps 0` to repeat them.
- **The bound** is a linear program with free compute, foresight of the links, and all jobs present at the start. It simplifies where keys lie, so it is an estimate and no proof.
- **The third night has no day.** Seven large jobs take their sizes from a real third night with [slices](../docs/slices.md), and the other 193 run cold ([what that leaves out](reference-night.md#what-the-third-night-leaves-out)).

The simulator also plays `warehouse` with its day of [copies](../docs/slices.md#copies-by-key) and its chains of jobs, from a recording on 30 machines. At 60 TB, **that night misses its target of ten minutes.**
Four seeds took 25, 30, 36 and 54 minutes, and a fifth was stopped after 100. [The journal](simulated-day.md#from-a-recording-on-separate-machines) has the commands and the bounds.

### How far the simulator is off

It was too hopeful for both real nights below. Each ran on three shared cores, and was predicted from its own recorded tasks, which flatters the simulator.

| Real run | Real | Simulated | Error in time | Error in bytes |
|---|---|---|---|---|
| The first night of `short-days` (seed 7001, scale 0.6, one load a day, steady links, no faults) | 57.5 s, of which 8 s were loads; 93 MB | 36.4 s; 85 MB | -26% without the loads | -8% |
| The third night of `bench/night_days.py` (seed 1, scale 0.15) | 28.3 s, of which 7 s were loads; 27 MB | 16.3 s; 35 MB | -24% without the loads | +27% |

It has not been compared with the full `days`, nor with a third night of `short-days`. At `2c3af94` it was within 20% for [40 of 43 real runs](predictor.md#is-it-right).
It also fills a link up to `--gateway-mbps` whenever data waits, while real links of over 1 Gbps were under half full in the 1 TB run.

# Single exchanges that braid was not tuned on

**Conclusion.** Three of six scenarios meet the target of 1.2 times the ideal, and three miss it. The scenarios found two faults, and both are fixed:
several quantiles of one column were each shuffled apart, and a site's first probes could swamp its uplink until the cluster lost touch with itself.
Neither lay in placement, which is unchanged. Every run's rows were right.

**Method.** The workloads ([described here](../bench/README.md#workloads-that-braid-was-not-tuned-on)) were committed in `99e5880`, before their author read the
planner or the router, and have not changed since. These are single runs of `ae4b8d3`, less some unrelated commits that came with its rebase.
They had four cores of a machine whose load was 35 to 155, and the nodes' folders were in memory.

    bench/run NAME --seed N --scale 1          # drift-ring also has --speed 0.5

| Scenario | Ideal, seconds, for seeds 1, 2 and 3 | Over ideal | CPU seconds | Target |
|---|---|---|---|---|
| `skew-star` | 47.6, 53.3, 58.3 | 0.94, 0.84, 0.79 | 88 to 104 | met |
| `skew-oceans` | 43.1, 37.0, 42.2 | 1.01, 1.07, 1.00 | 49 to 57 | met |
| `drift-fading` | 33.1, 38.0, 30.4 | 1.06, 1.05, 1.11 | 59 to 65 | met |
| `skew-uplinks` | 44.7, 58.3, 36.0 | 1.27, 1.31, 1.42 | 90 to 116 | missed |
| `drift-one-way` | 34.1, 38.4, 49.8 | 1.52, 1.37, 1.20 | 56 to 62 | missed |
| `drift-ring` | 39.1, 39.2, 41.6 | 1.62, 1.55, 1.44 | 160 to 174 | missed, and the cores bind at first |

The ideal sends sorted Parquet. The three that meet the target do so partly because braid sends fewer bytes than that, and not by scheduling alone.

## Quantiles of one column

**Problem.** `skew-uplinks` asks for three quantiles of one column. Once a key was seen to be hot, each quantile got its own bracketing stage and its own side
of the shuffle. But only hot keys are bracketed, so the values of all other keys were scanned, sent and sorted three times. A median with a 95th and a 99th percentile
is a common request, and the freight jobs' timings had not shown this.

**Chosen** (`244cd34`). One stage finds all of a column's brackets. A value outside them moves to the end of the bracket below it, which keeps the order, and so every rank
inside a bracket. Bracketing only hot keys' rows in sides of their own was not built: it would still scan once for each quantile.

| | Before | After |
|---|---|---|
| Four quantiles in `TestSavings`, KB sent | 97 | 25 |
| Seed 1: MB of pieces and parts sent | 79 | 48 |
| Seed 1: CPU seconds of reducing | 73 | 12 |
| Seed 1: seconds | 104 (101 at `36a4672`) | 63 |

The last row also gains from fewer probes (`b23e018`), which landed between the two runs.

## The first probes behind an uplink

**Problem.** Seed 2 of `skew-uplinks` took 117 s, and sent no piece for the first 36. Each of a site's eight links began its first probe at 312 kB/s, and had sent about 145 kB before
any reply. That is six seconds of an uplink of 1.45 Mbps. Pings went unanswered, so the sessions were given up together, and the overlapping handshakes of their redials
kept the uplink full: 1,953 failed. The job's driver was replaced four times.

**Chosen** (`ae4b8d3`). A probe of a link whose rate was never measured starts at the pacer's least rate. It needs about three more round trips, once for each link.
Lowering the first rate of parcels too was not built, since it would slow small jobs on a new cluster. In the pacer's model the longest queue fell from 7.3 s to under the 1.5 s that a ping may take.
Seed 2 then took 76 s, with one driver and 268 failed handshakes. That is one run each, and `903826a` also came between them; seed 1 had not collapsed before either.

## What is still missed

- **`drift-one-way`: foresight.** The ideal knows at time 0 that every link will turn round. An oracle that goes by the present rates (`bench/unforeseen.py`) needs 44.8, 46.2 and 51.6 s, and
  braid takes 1.16, 1.14 and 1.15 times that. Of the rest, about 3 s go before the first piece, 3 s until a link that has grown fivefold is full, and 3 s to the second stage and publishing.
- **`drift-ring`: not measured fairly.** Its eight slots share four cores, which combine until about 20 s while the links are little more than half full. Links cannot be made slow enough to hide that, since
  most are at the lab's least rate already. Foresight is worth nothing here. It needs a run on eight cores or more.
- **`skew-uplinks`: filler, and a barrier.** Probes still sent 21 to 34 MB beside 50 MB of pieces, and behind an uplink filler displaces pieces. Sparing them needs the [inference that was
  deleted](shared-uplinks.md). The quantiles' stage also waits for the distinct count's, so the links idle for a few seconds between them. The slowest uplinks give each link about 0.2 Mbps,
  where headers and pings weigh far more than at real speeds.
- **Redials overlapped,** until [M181](bugs/M181.md). `wan` started two TLS handshakes every half second until one ends, even when TCP has connected and the earlier ones are only slow. That prolongs any congestion which
  has ended a session. `mesh/link.go` allows one handshake with a node at a time, and so does `wan` now.

**Wrong guesses.** I expected the misses to lie in the matching, on rings and stars that it had never seen. And I took a first run of `skew-oceans`, at 1.31, for a slow tail; its last tasks
had taken seconds on a machine at a load of 367, and the tail did not recur at lower loads, with the nodes' folders in memory.

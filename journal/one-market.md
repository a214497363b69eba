# One market for all jobs

**Conclusion.** `backlog` is about 1.05 times faster **in the simulator**, at the low end of the 1.05 to 1.2 that was hoped for. The links that end the night were 90 to 98% full
already, so little was to be had from filling them. The gain is in what they carry. The job with the most to send now posts its prices for links and processors, and the other jobs pay them.
The stable matching still does nothing that dealing out the seats would not.

| Simulated, scale 2 | Seeds | Time | Bytes | Small jobs' median wait | Their slowest |
|---|---|---|---|---|---|
| `backlog` | 101 to 112 | **0.954 ± 0.011**, from 0.86 to 1.00 | 0.973 ± 0.008 | 0.99 ± 0.01 | 1.01 ± 0.01 |
| `night`, on 32 cores | 101 to 106 | 0.932 ± 0.020 | **1.065 ± 0.013** | 1.07 ± 0.08 | 1.16 ± 0.07 |

Each figure is `d8a019c`'s routing over `ad42f39`'s, as a geometric mean with its standard error. The constants were chosen on other seeds; only the last change below was found on these.

    bench/model.py backlog DIR --seed N --scale 2 --run recorded/night-1.xz@1 --run recorded/night-0.5.xz@0.5
    braid lab predict DIR --step 50ms --disk-mb 0 --port-mbps 0 --out OUT && bench/links.py OUT

Real runs measured the market only together with the other changes: [1.06 times in all](shorter-night.md).

## Where the time went

I expected idle links, since one real run had shown them. `bench/links.py` says otherwise. In ten of twelve simulated nights some site's outgoing links were 90 to 98% used, over the whole night.
The nights took 1.07 to 1.29 times the optimum of `bench/optimum.py`, and 1.17 at the median. That program has foresight, no start and no end, and leaves out the later stages. The rest lay in three places.

1. **Jobs used the bottleneck in the wrong way.** Where Hamburg binds, each group either leaves it or is reduced there. Reducing the sensor rollup there saves 0.3 bytes going out for each byte that comes in, since
   the second copy must still leave. A job with a small output saves 0.5. So the optimum gives Hamburg's incoming links to those jobs, and sends the rollup away. But each job balanced the two directions for itself.
   Reckoning with each other's bytes cannot mend that: at the solver's steepness, a price of 0.3 and one of 0.5 differ by under 1% of a link's load.
2. **Far too much was committed.** With a horizon of 12 s, Hamburg's outgoing links had 45 s of committed work while its incoming ones had 4 s. The gate averaged over all of a group's links, and most of those have no queue.
3. **A tail of later stages.** A join whose keys are at home has a gigabyte of pieces and sends 10 MB. It was ranked as the largest job, so its few bytes went last, and its next stage began when all else had ended.

## Options

These are seeds 1 to 12 of `backlog`, from a recording of `backlog` itself that was not kept. `30a6038` has each behind the switch that is named. Ratios are to the code before.

| Option | Time | Bytes | Verdict |
|---|---|---|---|
| Pay the largest job's prices, four times over (`BETA=4`) | 0.980 ± 0.004 | 0.987 | kept |
| That, with a gate that weighs links by how late they finish (`GK=4`) | 0.971 ± 0.007 | 0.975 | kept; alone it gave 0.993 ± 0.010 and 0.983 |
| Both, and no backlog from jobs that go later (`NEAR=0`) | 0.975 ± 0.007 | 0.957 | kept, since the toll replaces that rule |
| The same, sixteen times over (`BETA=16`) | 0.965 ± 0.008 | 0.963 | within the spread; 8 was kept |
| Tolls, and a quarter of the exchange committed ahead (`HS=4`, `HL=100`) | 0.989 ± 0.006 | 1.030 | lost. It was to let sites whose links are good for now run ahead |
| Tolls, and a job ranked by its plan's guess until it has mapped, so that the largest is mapped first (`GUESS=1`) | 0.984 ± 0.010 | 1.004 | lost; jobs waited 3% longer |
| Slots for combining before mapping, while a site has little to send (`LAID`; on the final code, seeds 101 to 112, over that code) | 0.995 ± 0.006 | 0.999 | lost |
| Rank a stage by the bytes that must cross (`d8a019c`; seeds 101 to 112) | 0.954 ± 0.011, from 0.979 ± 0.013 | | kept |

**Why prices, and no planner.** One solve for all jobs would need every job's sizes and overlaps at one place, and someone to take over when that place goes dark. The largest job's solve has the night's prices
already, because it fills whatever the others leave. It posts 49 numbers a second. If its site goes dark they vanish with its bulletin, and the next largest job posts its own.

**The matching.** Dealing each site's seats in turn, in place of deferred acceptance, took 0.995 ± 0.005 times as long and sent 1.008 ± 0.004 times the bytes (`DEAL=1`). So prices do the work between jobs, as seats do within one.
I did not build a matching in which sites choose between the groups of different jobs. A site's seats are no fixed number that jobs compete for: links and slots already serve jobs by priority and deadline.

## Small sites' processors

In the night of 1 TB, Lagos and Sydney were 93% busy and Hamburg 27%. A placement took a slot for 12 MB/s, which is a reduce's own speed, without the fixed cost of each task or the fetching, hashing and carrying. It also knew
of other jobs' work only once that was queued. Now it counts on half that rate, and the market covers processors as it does links.

To show it, I played `backlog` at scale 4 with `--speed 20`, where processors bind (seeds 1 to 6, without faults or `large-unpaid`).

| Simulated | Time | CPU | Bytes | The busiest site's seconds for each slot |
|---|---|---|---|---|
| Tolls on links only | 0.976 ± 0.010 | 1.000 | 0.98 | 66, 58, 67, 69, 58, 64 |
| With processors in the market (`WORK=1`, `CTOLL=1`) | 0.975 ± 0.013 | 0.990 | 1.00 | 60, 58, 69, 68, 58, 63 |
| **And half the rate** (`SLOT=0.5`) | 0.951 ± 0.025 | 0.958 | 1.07 | 60, 56, 61, 65, 57, 59 |

Hamburg's slots had 47 to 54 s in the last row. Where links are plentiful it merges and packs less, and so sends more; that is probably also `night`'s 6%. With links binding it made no difference (0.970 and 0.949).
The imbalance of the 1 TB night never showed in these small ones, but when [that night ran again](terabyte-night.md), Lagos and Sydney were at most 79% busy and Hamburg 57%.

## What is left

- The first 5 s and the last 3 to 5 s, which do not grow with the data.
- Medium jobs with a `HAVING` or a limit are committed whole before their first part shows how small the output is, so they leave Hamburg when they should stay. That was 6% of its bytes in one night. A stage of hundreds of groups learns in time.
- Jobs that are laid out before the largest one pay prices that are not yet the night's.

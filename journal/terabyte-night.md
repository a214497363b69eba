# The night of 1 TB, after the new shuffle and scans

**Conclusion.** On 100 machines the night took 188 and 209 s in two runs, where `36a4672` took 415 s. It used 41 and 47% of the CPU, and all 200 answers were right both times.
The targets for bytes moved, bytes written and peak scratch are met, and small jobs stay quick. Three are not met. Links of over 1 Gbps are still under half full while data waits.
One kind of medium job costs 24 times the CPU for ten times the data. And the makespan was 1.29 times the ideal in one run but 1.44 in the other, against a target of 1.3.

## Set-up

[bench/README.md](../bench/README.md#on-separate-machines) has the steps: seed 77031, scale 140, one node of four slots on each virtual machine of four cores, and constant links of 43 to 1,541 Mbps.
Two nodes are killed, one is paused and one is wiped, for 20 s each. Nodes logged at debug level, and were profiled twice for 20 s. The machines' traffic goes through tunnels on their own cores,
and their processors differ by up to twofold. Each run had fresh machines, and each column is one run.

Plain DuckDB computed the right answers from the generated files. It compared 194 outputs row by row, and the six largest by their counts and the sums of their rows' hashes. This time DuckDB also hashed braid's rows.

## Figures

| | `36a4672` | `8a116cb` | `2d778ee` | Target |
|---|---|---|---|---|
| Jobs wrong or failed, of 200 | 0 | 0 | 0 | 0 |
| Makespan | 415 s | 188 s | 209 s | |
| over the ideal of 145 s | 2.9 | 1.29 | **1.44** | 1.3 |
| Bytes fetched inside sites, over the input | 10.6 | 2.0 | 2.1 | 4 |
| Bytes written, over the input | 13 | 3.8 | 3.9 | 5 |
| Peak scratch and output, over the input | 4.0 | 0.85 | 0.92 | 2 |
| The worst job's CPU, for ten times the data | 48 times | | **24**; of the large jobs **13.8** | 12 |
| Links of over 1 Gbps, while over 32 MB waited (median) | 38% | **49%** | **36%** | 85% |
| Small jobs: median, 95th percentile | 6.0, 127 s | 3.5, 6.1 s | 3.5, 5.4 s | |
| the slowest of 150 | | **10.2 s** | 7.9 s | 10 s |
| Medium jobs: median, slowest | | 9, 24 s | 9, 22 s | |
| Between sites | 143 GB | 109 GB | 107 GB | |
| The most memory of a lead | 1,452 MB | 803 MB | 823 MB | |
| How busy the machines were: Hamburg, Lagos, Sydney | 27, 93, 93% | 55, 74, 56% | 57, 78, 79% | |

On the idle cluster, one small job of each kind took 1.4 to 2.1 s.

The first column was measured with other scripts, and two definitions differ. Its ideal was 162 s, carried up from other small runs; by that the three nights are at 2.6, 1.16 and 1.29. And its input was
224 GB as loaded, where the scripts now count the generated files, 253 GB. Over 224 GB, the last run's three ratios are 2.4, 4.4 and 1.04, and still meet their targets.
The kernels' own counters agree with braid's: 2.05 inside sites, and a peak of 0.94. Only 1.2 times the input reached the disks, since most scratch is deleted while it is still in the page cache.

| CPU seconds | `36a4672` | `8a116cb` | `2d778ee` |
|---|---|---|---|
| Map | 20,723 | 15,655 | 17,339 |
| Cut | 6,961 | | |
| Combine | 26,378 | 7,800 | 8,454 |
| Reduce | 6,880 | 4,392 | 4,784 |
| Pack and unpack | 3,599 | 3,017 | 4,013 |
| Asking before sending | | | 723 |
| Node processes | 19,479 | 5,089 | 5,931 |
| All (the first column's has some that was not attributed) | 87,300 | 35,952 | 41,245 |

Maps fetched 1% of their input, where they had fetched 93%.

**Why the later run is slower is not known.** Between the two came a gateway for each link, tasks at nice 5, dense text and asking before sending. But maps, which none of those should touch, also took 11% more CPU for the same work,
and the makespan grew by the same 11%. So slower machines would explain it. What the runs do show is that those changes gained nothing here: this cluster is short of cores, and asking spent 723 CPU seconds while the links' bytes fell by 2%.

## Ten times the data

The same night at scale 14 ran on 29 such machines with the same links (`3538594`; all answers right, 3,964 CPU seconds). It is set against `2d778ee`, so the ratios include any difference between the machines.

| Job | Scale 14, CPU s | Scale 140 | Ratio | At `36a4672` |
|---|---|---|---|---|
| `large-disputed-trail` | 186 | 2,007 | 10.8 | 48 |
| `large-card-in-two-places` | 56 | 642 | 11.5 | 32 |
| `large-last-seen` | 727 | 8,762 | **12.1** | |
| `large-sensor-rollup` | 632 | 8,738 | **13.8** | |
| `medium-customers-by-route` | 20 | 261 | **13** | |
| `medium-median-weight`, seven jobs | 20 | 473 | **24** | |
| The thirteen other kinds | | | 7 to 12 | |
| The whole night | 3,964 | 41,245 | 10.4 | 13 |

The two cliffs of the filter [are gone](cliffs.md). The medians are 1% of the night's CPU. At scale 140 (`8a116cb`) they have twice the reduces, and their maps write 17 times the rows, so the plan seems to take a second pass over the input to send less.
That would be a step and not a slope, but I did not confirm it.

That smaller night submits its 200 jobs within 30 s, and has a fault every 10 s. Small jobs took 2 to 4 s until a node of Osaka's was killed, and about 17 s around the pause of one of Santiago's three. Their median was 14 s.

## What is left

- **Fast links.** In the last run, links under 470 Mbps were 73 to 99% full while data waited, those of 550 to 630 Mbps 42 to 74%, and the fastest 16 to 51%. A gateway's machine was 86% busy at the median meanwhile.
  So [nice 5 and more gateways](busy-gateways.md) did not cure it, and its account of the pacer's falling rate is the next thing to try. These machines may be a part of it: one TCP connection between two idle ones
  of a site carried 1.2 Gbps. It costs this night little, since each fast link had data waiting for under 30 s. A cluster with more cores would feel it.
- **The tail.** The machines were 76 to 81% busy for most of the first 100 s, and 49 to 65% from then to 180 s. The last 20 s belong to one job, `large-last-seen`.
- **One unpack failed its hash,** in the smaller night: 1 of about 8,000 in the three runs. The part was sent again as it is, [as designed](packed-parts.md), so it cost only bytes. It had been packed against the reduce of four pieces.
  That needs DuckDB to give those rows in the same order at both ends, which is my guess at the cause.

## Disks and the sites' networks, for the simulator

With direct I/O, ten of the machines wrote 1.2 to 2.6 GB/s (median 1.5) and read 1.5 to 2.5, and no site waited for its disks for 1% of the night. That is the predictor's `--disk-mb 1500`.
In its busiest two seconds the median machine sent 2.8 Gbps, and the busiest 6.3 and 7.9. That is what was asked of the ports and not their limit, so `--port-mbps` stays at 10,000.

## On one machine

`36a4672` and `903826a` took turns on 32 cores that ran nothing else, with fresh seeds. Every answer was right. Each cell has the older commit first.

    BRAID=BINARY bench/run night --seed N --scale 2 --speed 40
    BRAID=BINARY bench/run strangers --seed N

| Scenario | Seed | CPU, s | Ratio | Makespan, s | Median wait, s | MB on the links |
|---|---|---|---|---|---|---|
| `night` | 511701 | 1,280; 629 | 0.49 | 57.6; 37.0 | 3.1; 3.9 | 3,151; 3,068 |
| | 511702 | 1,034; 1,020 | 0.99 | 43.6; 43.8 | 2.6; 5.1 | 2,779; 2,720 |
| | 511703 | 1,150; 748 | 0.65 | 54.7; 37.6 | 3.4; 4.4 | 3,478; 2,624 |
| `strangers` | 511711 | 282; 231 | 0.82 | 20.8; 13.8 | 11.7; 8.3 | 932; 933 |
| | 511712 | 144; 139 | 0.97 | 30.1; 27.6 | 13.5; 12.2 | 291; 241 |
| | 511713 | 153; 131 | 0.86 | 54.1; 51.3 | 35.4; 34.3 | 313; 330 |

**The night takes 0.65 of the CPU at the median, and misses the target of 0.5.** The spread is wide, and follows the host's other load: in each pair of nights, the ratio is low where the older commit's run waited longer for the host's
processors, and high where the newer one's did. The least disturbed runs of each side, 1,034 s against 629 and 748, give 0.61 to 0.72. Scans are now 38 to 45% of the CPU. **The median job waits longer** in all three nights, by 0.8 to 2.5 s.

## Cost

About 320 core-hours of virtual machines. A night of 1 TB holds them for 19 minutes, of which the night itself is 3.5. Some 35 core-hours were lost when one machine did not receive the programs and the others waited for it:
see that a step has begun everywhere before waiting for its end.

# Fast links between separate machines

**Question.** Do links of 1 to 2 Gbps stay 85% full in both directions when each gateway has cores of its own?
One machine cannot say. There, two gateways and the lab's delay line share four cores, and a link of 2 Gbps was [57 to 83% full](bad-links.md).

**Conclusion. They did not.** At 1 Gbps one direction was 96 to 98% full and the other 54%. On faster links no median passed 920 Mbps, while plain TCP carried 990 to 1,400.

## Method

`a99cbe1c` ran on two sites of six virtual machines, 186 ms apart. Each had eight cores and one node of four slots. The table had 9.6 million rows with 2 kB of random bytes each, 20 GB in all.
Each job summed the hashes of `lag(frame) OVER (PARTITION BY id % N ORDER BY id)`, with its own `N`, so whole rows crossed both ways. All six answers equalled plain DuckDB's.

Braid's figure is the median of the seconds in which over 32 MB waited. The control ran just before each job, with 32 BBR connections each way for 12 or 14 s, and is the median after the first 3 s.
Except in the first row, it ran between the two gateways' machines. Each row is one run, and a cell gives both directions, the lower first.

| Link | Braid | Plain TCP | Note |
|---|---|---|---|
| 2 Gbps | 42, 45% | 70, 70% | Nodes were held to four cores, and two jobs ran at once |
| 2 Gbps | 31, 36% | 50, 63% | Only the job's first 69 s count, since the rate was then lowered |
| 1.5 Gbps | 45, 61% | 83, 90% | |
| 1 Gbps | 54, 96% | 83, 84% | The job before overlapped the control, and this job's first 9 s |
| 1 Gbps | 54, 98% | 95, 98% | The cap was on the whole site; in the other rows it was on each machine |

## What it shows

- **These machines cannot test 85% of 2 Gbps,** since plain TCP missed it too. Their traffic runs through tunnels on their own cores. The hosts also withheld 0.5 to 1.7 cores from the slower gateway,
  and under 0.2 from the other, except 1.3 at 1.5 Gbps.
- **Braid loses more to that noise than TCP does.** The gateways' machines used under three of their eight cores. The slower gateway's pacer held its rate at about 600 Mbps of 1,000, and saw 12 ms of queue.
  My guess is that it takes a stalled machine for a full link, as [the night of 1 TB suggested](busy-gateways.md). But the other gateway saw 9 to 13 ms and filled its link, and no change was tried.

This cost 27 core-hours.

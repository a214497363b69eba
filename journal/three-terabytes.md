# The night of 3 TB

**Question.** At three times [the largest run so far](terabyte-night.md), with real splits and link rates, do time, CPU and scratch grow in proportion?
Are all answers right when nodes are killed and a site is cut off? Do slices gain [what they do on one machine](slices-measured.md)?
One machine cannot say, since the input alone takes 2 TB of disk with its copies.

**Conclusion.** All 200 jobs finished, in 550 s. Time grew in proportion. CPU time and scratch grew by 3.6 to 4.2 times, and bytes inside sites by over 4.5.
**194 answers were checked and right. The six largest were not checked. Slices were not tried.**

## Set-up

`a99cbe1c` ran once, by [the usual steps](../bench/README.md#on-separate-machines), with `--seed 77031 --scale 420 --speed 40 --slots 4 --steady 10.5`. That is 43.7 billion rows.
There were 250 virtual machines of four cores: 100, 50, 37, 25, 17, 13 and 8 a site. Their traffic runs through tunnels on their own cores, and their processors may differ twofold.

Two nodes were killed, one was paused and one was wiped, as at 1 TB. In addition, Mumbai was cut off from 280 to 340 s, and Hamburg's lead was killed at 400 s.
One machine at Lagos was lost for good during the night, unplanned. One each at Santiago and Sydney was lost just after it, while the check ran and the input was being generated again.
They were either taken back or out of memory. Five of Sydney's others then showed 97 to 100% of their memory in use, page cache included. So braid is not ruled out as the cause.

## Figures

The runs of 1 TB are over 500 commits older and had other machines, so **the ratios mix size, code and noise.** The new sums lack the three lost machines.

| | 1 TB, two runs | 3 TB | Target |
|---|---|---|---|
| Makespan | 188, 209 s | 550 s | |
| over the ideal (145 s; 487 s with the cut) | 1.29, 1.44 | 1.13 | 1.3 |
| CPU seconds | 35,952; 41,245 | 149,889 | |
| Peak scratch and output, over the input | 0.85, 0.92 | 1.10 | 2 |
| Bytes fetched inside sites, over the input | 2.0, 2.1 | 3.2 | 4 |
| Bytes written, over the input | 3.8, 3.9 | **5.3** | 5 |
| Between sites | 109, 107 GB | 286 GB | |
| Links of over 1 Gbps, while data waited | 49, 36% | **13%** | 85% |
| Small jobs: median; 95th percentile | 3.5; 6.1 and 5.4 s | 5.2; 51 s, with the cut | |
| The most memory of a lead | 803, 823 MB | 1,359 MB | |

Scans and maps took 49,100 CPU seconds, which is 2.8 times the later run of 1 TB. Combines took 30,768 (3.6 times), reduces 15,522 (3.2), packing and unpacking 13,374 (3.3), and node processes 24,447 (4.1).
Outline, judge, deliver and rebuild tasks took 16,677, where asking had taken 723. The machines were 39 to 67% busy, and their kernels counted 234,506 CPU seconds in all.

The worst growth was that of `large-sensor-rollup`, from 8,738 to 44,616 CPU seconds. It also ended last. I did not separate what the faults made it redo.

Most links of up to 631 Mbps were over 85% full while data waited. Hamburg's link of 1,457 Mbps to Santiago had data waiting for 204 s, and was 14% full meanwhile.
The cause is not known. [A test of such links alone](fast-links-apart.md) also missed the target.

## The answers

Plain DuckDB compared 194 outputs row by row. The six largest are compared by sums over all machines, and each lost machine took its share of the expected sums with it.
I began to compute those shares again, but the time ran out. So `spread_judge.py` printed `bad=6`, each for "not checked". Nothing is known against those six, and nothing for them.
Next time, copy each machine's `expected.json` away before the night.

## A hundred loaders at one site

Every machine loaded its own files. A client picks one of its profile's addresses, so Hamburg's 100 loaders sent through eight nodes, among them its voter and its lead.
Those machines received 40 to 46 GB each, and the others 11. Twenty-one loads gave up with status 5. The sixteen whose message I read said that the ledger did not answer for a minute.
The last fifteen loaders finished in 8 to 16 s on the idle cluster, each with a profile that named only its own node.

A time limit of mine also killed the loads of about 150 machines. Repeating the commands resumed them, and every table ended with exactly its number of rows.

## Cost and mistakes

This cost about 970 core-hours, where I had planned 750 with slices. The night itself was 9 of 58 minutes.

- I rehearsed with a newer Python than the machines ran. `spread_oracle.py` passes `filter=` to `tarfile`, which 3.11.2 lacks, so its exchange had to be started again.
- Loading took 14 minutes with its retries, and the machines stood idle for minutes between several of my steps.
- `bench/spread-here` leaves its nodes running. It joins their pid files, which have no newlines, into one number.

# Where the time goes in a cold night on 71 machines

This is commit c29452b6, with the log lines that `bench/where.py` now reads, and with trial switches for the gateways, the pacer and the size of batches.
The night is seed 77031 at scale 98 (0.7 TB as text, 177 GB as Parquet, splits of 500,000 rows), which is an 86th of the main job and the largest size that was played.
It ran on 71 machines of four cores, with all 200 jobs submitted at time 0, steady links of 43 to 1,541 Mbps, and four node faults.
**All 200 answers were right in each of four nights.** So were seven jobs on a second cluster of twelve machines.

Each figure is one run, and is measured unless it says otherwise. These machines' traffic passes through tunnels on their own cores, and their hosts withheld 7% of the CPU, and half on at least one machine.

## Conclusions

1. **When the links bind, braid is near their bound, so only fewer bytes will make the true night much shorter.** With links at a quarter of their rates, the night took 202 s against a bound of 160 s.
   The first 27 s of that were start-up. One job, `large-sensor-rollup`, sent 64% of the bytes.
2. **A site's loads all pass through eight nodes.** No load gave up here, but loading took 163 s, which is longer than the night. At 60 TB it would take 27 minutes or more (computed).
3. **Fast links stay half empty because of the gateway's machine.** A fixed pace gained nothing in sum. Four gateways for a link filled 2 Gbps, and cut a job from 77 to 45 s.
   At 60 TB that is worth 1.14 to 1.38 times (computed), and less on machines without tunnels.
4. **At real link rates the night took 151 s, which is 3.6 times the least that this hardware needs.** The links were nearly idle for the first 45 s and the last 25 s.
   Those two spells grow far more slowly than the data (computed), so a run of 1 TB mostly measures what will not matter at 60 TB.

![Slots, links and jobs over two nights](cold-night-at-size.png)

## Where the time goes

| (a) Time and bounds | Real rates | A quarter of them |
|---|---|---|
| **The night** | **151 s** | **202 s** |
| Links: `optimum.py` over this run's own piece sizes. It leaves out asking and later stages (computed) | 40 s | 160 s |
| CPU: plain DuckDB took 12,050 s for the 200 jobs, on rows already cut by key; over 284 cores | 42 s | 42 s |
| Disk: bytes read and written, at the journal's 1.5 GB/s a machine (computed) | 4 s | 3 s |
| **The night over the largest bound** | **3.6** | **1.26** |
| Braid's own CPU, and that over 284 cores | 21,800 s; 77 s | 26,000 s; 92 s |
| Between sites | 80 GB | 66 GB |
| The older `ideal_s`, for plain partial results (computed) | 102 s | 409 s |

Braid sends far less than `ideal_s` assumes, so `over_ideal` now flatters it 2.5 times.

| (b) Seconds until machines had ended their last task | Half | 90% | The last | Half and 90% of the bytes | The last, at a quarter |
|---|---|---|---|---|---|
| Load, before the night | 115 | 138 | 163 | | |
| Map | 127 | 128 | 128 | 11; 44 | 129 |
| Combine | 126 | 143 | 143 | 59; 103 | 196 |
| Transfer between sites (gateways only) | 142 | 143 | 144 | 78; 113 | 198 |
| Reduce | 134 | 145 | 146 | 91; 117 | 200 |
| Second copy | 147 | 149 | 151 | 99; 124 | 202 |
| Publish (0.35 s for the median job) | 150 | 151 | 151 | 134; 150 | 202 |

Small jobs took **13.7 s at the median, and 31 s at the 99th percentile** (13.5 and 26 s at a quarter). Medium jobs took 21 and 40 s.

| (c) The first 90% of the night | Real rates | A quarter |
|---|---|---|
| Cores: in tasks | 47% | 40% |
| Cores: in node processes, which send, fetch and hash | 9% | 9% |
| Cores: tunnels, samplers, and withheld by hosts | 20% | 18% |
| Cores: idle | 25% | 34% |
| Cores: waiting for a disk (disks were busy 4 and 3% of the time) | 0.3% | 0.2% |
| Slots: running a task | 64% | 52% |
| Slots: fetching its input; storing its output | 7%; 2% | 6%; 2% |
| Slots: between tasks, waiting for the lead (the remainder) | 10% | 8% |
| Slots: the site had no work ready | 17% | 32% |
| Links, whole night: time with nothing to send | 67% | 44% |
| Links, whole night: share of their rates used | 23% | 56% |

**(d) Why the last were last.**

- **The tail is one wave of oversized combines.** A band is at least 64 kB for each batch (`bands` in `decide/job/route/grain.go`). Hamburg had 3,136 batches of `large-last-seen`,
  so it made only 23 combines of 238 MB for its 112 slots. They took up to 64 s. The slowest ran on the half-speed machine, and was never raced,
  since a rival starts only after three times the usual time (`schedule/straggle.go`). From 130 s on, over 85% of the slots were idle. A second night had the same tail.
- **The head is 300,000 tiny tasks.** A small job's map reads one split in 18 ms. For 25 s Hamburg's lead believed all slots busy, while they held a task only half of the time:
  a slot waits for the lead between tasks. The lead reached 6,300 tasks a second with 1.3 cores. Meanwhile the job with most bytes was not cut into groups until 42 s.
- **The slowest small jobs** are `small-skus`, which must read every split of their table.
- **At a quarter of the rates,** the last job was `large-sensor-rollup`. It sent from 40 to 199 s.

**A miss.** Batches of four million rows brought the longest combine down to 9 s, but the night took 156 s, and small jobs 39 s. Reused maps fell from 121,000 to 3,000, since jobs no longer had equal batches.
The lead's machine also lost half of its CPU to its host in that run, so it proves little. Batches grow like that at full size (read from the code), so do not count on reuse there.

The simulator, given the first night's own tasks, predicted 117 s. I had to leave out 13 medium jobs, on which it stopped with "gave 0 rows"; my conversion of the logs may be to blame.

## Why fast links stay half empty

Two sites of six machines were 150 ms apart. A window function over 24 GB of random rows of 2 kB sent about 6 GB each way. Rates are means while over 32 MB waited.

| Link | Sender | Mbps, each way | Job | What held the sender |
|---|---|---|---|---|
| 2 Gbps | as it is | 588; 918 | 86 s, 10 of them idle | mostly the pace |
| | the pacer keeps a queue of 44 ms | 732; 851 | 77 s | the pace and full sockets alike |
| | a fixed pace of 1.9 Gbps | 754; 767 | 77 s | full sockets, 61 to 69% of the time |
| | **four gateways** | 1,341; 1,075; both about 1,900 in the middle | **45 s** | the pace, at the link's rate |
| 5 Gbps | four gateways, and the 44 ms | 1,763; 1,268; up to 3,600 | 42 s | the machines, 80 to 95% busy |
| 1 Gbps | as it is | 814; 780 | 70 s | the pace |
| | the 44 ms | 787; 802 | 69 s | the pace |

| Plain TCP, Mbps in the slower direction | 1 pair | 2 pairs | 4 pairs | 6 pairs |
|---|---|---|---|---|
| 2 Gbps | 1,576 | 1,940 | 1,940 | 2,041 |
| 5 Gbps | 1,792 | 2,916 | 4,269 | 4,654 |

- **The gateway's machine is the ceiling.** Each byte crosses it twice: the sender fetches a parcel from its site, and the receiver serves it to a reducer (`run/site/parcel.go`). It also takes its share of the site's own shuffle.
  So it moved up to 5 Gbps, in and out together, and the link got half of what one pair of machines can carry. A link of 1 Gbps was about half full while its site combined, and over 90% full afterwards.
  The node process took about one core, and the tunnels as much again. **Real ports would raise this ceiling;** these machines cannot say how far.
- **It is not the pacer.** It backs off first, but the two directions' sum was 1,506, 1,583 and 1,521 Mbps under the three rules.
- **It is not the receiver.** Its window held the sender for at most 3% of the time.
- **In the night, mostly no data was ready.** Links of over 1 Gbps had data waiting for 11% of it, and were 43% full then.
  Three gateways a link made that 58%, and `large-sensor-rollup` ended at 99 s and not 135. The night still took 153 s, because of its tail.

## Every machine loads at once

| Profile | Half; 90%; the last | Hamburg's median | Sent by each Hamburg machine |
|---|---|---|---|
| Ordinary | 115; 138; 163 s | 133 s | 15 to 33 GB by eight, and 2 GB by the other twenty |
| Naming only its own node | 88; 110; 140 s | 101 s | 6 GB |

All loads ended with exactly their rows, but Hamburg had only 28 loaders, where 100 failed before. Their CPU alone needs 41 s.

The entry nodes are the bottleneck. A profile has eight addresses (`cmd/braid/user.go`, `node/prepare.go`), and `PutSplit` spools each split there and sends all three copies (`serve/service/load_split.go`).
Here the eight included the voter and the lead. The voter's machine was 16% idle, while the other twenty were about 58% idle. The ledger's process used 0.2 cores, and that disk was busy 8% of the time.
Of 86,733 calls to the ledger, the median took 6 ms, the 99th percentile 0.5 s, and 68 failed and were repeated. So "the ledger did not answer" probably means a voter that is crowded out by uploads.

## What this implies for 60 TB on 1,000 nodes (computed)

These are linear in the bytes, at 86 times this night, without slices or a dark site.

| | Minutes |
|---|---|
| The links' bound, for seven seeds of swinging links | **51** at the median; 29 to 177 |
| The same if a gateway carries at most 1,100 Mbps, as a quiet one did here | 1.14 times that; 1.0 to 1.32 |
| The same at 650 Mbps, as in the night | 1.38 times; 1.0 to 1.76 |
| All of braid's CPU on 8,000 cores | 5 |
| The head: about 850,000 tasks through Hamburg's lead, at the best rate seen | 2 to 3 |
| The tail: combines of 512 MB | 1 to 3 |
| Loading a whole day at once: 2 TB from each of Hamburg's eight entry nodes | **27** at 10 Gbps; 180 at the rate seen here |
| The same if all nodes shared it, by its CPU | 2 |

So expect **60 to 80 minutes with the cores over 90% idle,** for the median seed and after the loads.

## The changes with the largest gain

| | Change | Expected gain at 60 TB (computed) |
|---|---|---|
| 1 | **Send fewer bytes after the last log,** by slices or by spending the idle cores. Begin with the rollup. On the slower links, where it asked before sending and packed more, it sent 42 GB and not 51 | The night shrinks in proportion. Nothing else can give 2 times |
| 2 | **Loaders send splits straight to their holders,** and learn all nodes from the first. Keep uploads off the voter and the lead | From 27 minutes or more to about 2, for a day that is loaded at once. Hourly loads gain a 24th of that |
| 3 | **Several gateways for each link,** under one estimate of its rate, or let a piece's holder send it directly. A trial version was about fifteen lines, with independent pacers | 1.14 to 1.38 times on machines like these |
| 4 | **Bound a combine by its time,** make at least as many as the site has slots, and race the last ones as soon as slots are idle | 1 to 3 minutes, which is a tenth of a night with slices. About 25 of 151 s here |
| 5 | **Queue the next task at each slot,** let one task map many splits while keeping each split's result for reuse, and map the job with most bytes first | About 2 minutes, and most of a small job's wait. Up to 40 s here |

Do not spend time on the pacer, the receiver, disks or publishing. I did not try swinging links, a dark site, slices, text input, or 100 loaders at one site.

## To repeat it

Follow "On separate machines" in `bench/README.md` with `--seed 77031 --scale 98 --speed 40 --slots 4 --steady 2.5`. Use 28, 14, 10, 7, 5, 4 and 3 machines, and set every job's `at` to `0s`.
Run the nodes with `BRAID_LOG=debug`, and give their logs to `bench/where.py`. The trial switches are not in the product.

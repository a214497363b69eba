# Sharing the disks

**Conclusion.** Each lead takes jobs in one order that all sites agree on, and lets them map while their estimated peaks fit. Estimates
only save time. What makes every job finish is that the first job may evict all others, and that a job which cannot go on is never first.
A job fails only on what was measured. The argument is at the top of `lead/schedule/admission.go` (`79ea4e8`).

All real runs here had four cores of a shared machine, with a load of 80 to 130, and were made once. They are `TestSmallDisks`: three sites of two nodes, each on a tmpfs.

| On six disks of 400 MB | Before (`8605089`) | After (`386c714` to `ce33724`) |
|---|---|---|
| 200 rollups at once | the disks reached 92 to 96% within 75 s, and after 5 minutes a job had not ended | all finished, in 432 s |
| 48 rollups | | 92 s, and 72 s on disks of 8 GB |
| 48 that need a dead site, then 16 that do not | | the 16 in 38 s; the 48 in 75 s once it was back |
| A scan of 1,200 splits, 1.5 s alone, beside a large job | 21.2 s, which was when the large job ended | 5.5 s, on the third of the slots that a large job leaves |
| Maps of 1.3 GB at each site, which has room for 768 MB | | failed after 18 s, and three jobs beside it finished |

## The problem

The old rule let only one large job map once scratch had half the room. But "large" meant 64 MiB of work, so any number of smaller jobs filled the disks together, and
a scan was large by its number of batches. Nothing ever gave space back. A job on a full disk counted as held up, so it gave its place in the queue to another.

## Options

The simulator's seeds from 4,000,000,000 (`a5360fc`) run 6 to 15 jobs alone, cut the disks down to twice the largest peak, and submit them all in a storm, with guesses up to 100
times off. The predictor played the night at scale 2 on disks of 700 MB (`disk_mb`, `0d1fade`), where inputs and outputs leave little room. Each variant is the final code
with one line changed, so none has a commit. These figures are **simulated**.

| | 200 seeds: never end | Evictions | Night, seeds 11 to 13, s | On the links, MB |
|---|---|---|---|---|
| Reserve only | 55 | 0 | | |
| Evict only | 0 | 18,224 | 114, 152, 131 | 2,377, 2,275, 2,257 |
| Both, reserving twice the maps' bytes | | | 109, 112, 110 | 1,959, 1,664, 1,640 |
| **Both, three times** | 0 | 11,188 | 94, 116, 110 | 1,736, 1,552, 1,680 |
| The same on disks of 1,000 MB | | | 77, 95, 101 | 1,791, 1,636, 1,655 |
| The same without a limit | | | 77, 93, 103 | 1,771, 1,748, 1,721 |

Eviction is needed to finish at all, and reservations save a fifth of the time and a quarter of the traffic. Twice and three times cannot be told apart.

Two other ways were not built. *One admitter for the cluster* would need the ledger for each grant, and would stop with it. *Restarting the attempt* to evict it would free its synced parts
too, but would throw away its work at every site for a shortage at one.

**The order.** Least work first changes as jobs advance, so two jobs could evict each other for ever. Age alone puts one user's 2,000 jobs before another's one. Counting each user's
older jobs afresh fails too: when the flood's first job ends, its second is as good as the newcomer's, and older. So a job gets a fixed *turn* when it is admitted: the time, plus five minutes
for each of its user's jobs before it.

**Failing without guessing.** If a job looks too large, letting it fill the disks would evict everyone. Instead each batch is mapped once and deleted, and the sizes are added up until they
pass the disks' (`lead/schedule/oversize.go`). Any other job fails only after it has been refused for 8 s with the site to itself.

**Reducing elsewhere first.** Placement does not know about disks, so a job that fits alone may be placed where it does not. The driver now moves its groups off such a site before it gives up.
With disks of twice the peak that changed nothing. With 1.25 times, 15 of 400 seeds failed a job without it, and 5 with it. Those five are not mended.

## Rank by cost

A job's work is now the time that it would take this cluster: bytes over the usual link or the slots, and batches by how long their fellows took. The thresholds stayed where the old sizes fell
in the lab. The plain night is no slower (**simulated**, `02f30e1` against `79ea4e8`, scale 2, seeds 11 to 16):

| | Makespan, s | Median wait, s |
|---|---|---|
| before | 76, 93, 103, 90, 73, 95 | 3.3, 2.5, 2.6, 2.0, 2.4, 2.6 |
| after | 77, 93, 103, 82, 74, 91 | 2.9, 2.2, 2.4, 1.9, 2.2, 2.3 |

On 1,000 nodes with a hundredth of the data (`reference.py night --seed 2 --shrink 100`, **simulated**) it took 125 s before and 113 s after, and the very same on disks of 4,000 MB,
of which the input takes 390. On disks of 1,400 MB it took 351 s, and 143 s without reservations: see below. On disks of 800 MB the largest job did not fit at Hamburg and failed, the other 199 finished, and the night took 537 s. The night was not played at full size.

## Wrong guesses

- **That only scratch is in the way.** A runaway's synced parts cannot be evicted (rule 6), and would fail a good job beside it. Such a job now waits while another has written more output than it has.
- **That a refused parcel comes back within seconds.** On a slow link it came every 10 s, each refusal had been forgotten by then, and the first job never counted as starved (`e9c616a`).
- **That a full node is a fault, to be waited out.** One that braid's own copies had filled kept a job waiting for ever. Only space that something else has taken counts (`386c714`).
- **That a job's planned transfers say how long to wait for it.** They include the guessed size of a part that can never be written.

## Still wrong

- On 1,000 nodes with disks of 1,400 MB, reservations cost time. The largest job expected 247 GB of Hamburg's 396, and was held back for 66 s though it would have fitted. That explains
  a night of about 145 s. The rest is one job that stood still with all its pieces made and 606 of 971 groups done, and no shortage reported by 140 s. Gateways were full in that run, but the cause is not known.
- A first job that hangs keeps the files that it has until its time limit. Only its reservation lapses.
- Gateways hold all that arrives, so theirs can be full while the site has room. A job that fills them alone fails, and the reason speaks of the whole site.
- Copies made while a node was away are never deleted, so faults shrink the room. That fails a job in 1 of the first 1,500 seeds (4000001117), with the right reason.
- A job that does not fit for any reason but its maps has all others evicted at that site before it fails.

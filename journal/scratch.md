# Sharing the disks

**Conclusion.** Each lead takes jobs in one order that all sites agree on, and lets them map while their estimated peaks fit. Estimates
only save time. What makes every job finish is that the first job may evict all others, and that a job which cannot go on is never first.
A job fails only on what was measured. With disks of twice a job's peak none of 2,000 fresh seeds fails a job needlessly, and with 1.25 times one does ([below](#the-last-needless-failures)). The argument is at the top of `lead/schedule/admission.go` (`79ea4e8`).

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
With disks of twice the peak that changed nothing. With 1.25 times, 15 of 400 seeds failed a job without it, and 5 with it. What became of those is below.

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

## The last needless failures

Three changes were aimed at the failures that remained: a job that others had displaced begins again alone before it is said not to fit (`82b713b`), and a repair that
would take the jobs' room waits for the node to return (`57c9f92`, `64621b7`). They mended seed 4000001117. Fresh seeds then showed one more cause, which I had not guessed.
**Draining a node copied all that it held, scratch too,** and a copy is synced, so it can never be evicted. A drain of one second took 15 MB of a site's 36. All five failing seeds
had a drain, and all pass since only synced files are copied (`d21292f`). On a real night, draining a node would have synced every piece on it onto two others.

| Tight seeds, **simulated** | Twice the peak | 1.25 times |
|---|---|---|
| before those three | 1 of 1,500 | 5 of 400 |
| `b02c717` | 1 of 600, from 4,000,030,000 | 4 of 1,900, from 4,000,020,000 and 4,000,040,000 |
| `d21292f`, other seeds | 0 of 2,000, from 4,000,060,000 | 1 of 2,000, from 4,000,050,000 |
| `565e42c`, with the new repair | 0 of 1,000, from 4,000,070,000 | 0 of 1,000, from 4,000,080,000 |

    go test ./internal/sim -run 'TestChaos$' -margin 1.25 -first 50000 -seeds 32000    # a sixteenth of them are tight

The night on 1,000 nodes with disks of 1,400 MB no longer stands still, though I did not find which change cured that. These are single runs, **simulated**, of
`reference.py night --seed 2 --shrink 100` with `disk_mb` set, and `braid lab predict --step 500ms`. All 200 jobs finished in each.

| | Makespan, s | On the links, GB |
|---|---|---|
| `b02c717`, no limit | 115 | 73 |
| `b02c717`, 1,400 MB | 185; and 158 with `--trace`, which shifts events | 80; 74 |
| `b791dd8`, no limit | 111 | 79 |
| **`b791dd8`, 1,400 MB** | 169 | 79 |
| the same, reserving twice the maps' bytes in place of three times | 210 | 102 |
| `565e42c`, 1,400 MB | 152 | 75 |

In the traced run nothing was evicted. The night was longer because the largest job, which expected 221 to 248 GB of Hamburg's 426, waited a minute behind two others that expected 143 and 82.
I thought that smaller reservations would win that back, and they made it worse.

## Still wrong

- A stage that goes through one reducer needs room for a site's rows on one node. Other stages are cut finer before they fail ([B13](bugs/B13.md)).
- Placement goes by the disks only in a job's last try, and then only by each site's room ([M410](bugs/M410.md)).
- On disks that by the estimates hold only two of the three largest jobs, the night is 1.4 to 1.6 times as long.
- A first job that hangs keeps the files that it has until its time limit. Only its reservation lapses.
- Gateways hold all that arrives, so theirs can be full while the site has room. A job that fills them alone fails, and the reason speaks of the whole site.
- A job that does not fit for any reason but its maps has all others evicted at that site before it fails.

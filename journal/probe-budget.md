# A budget for probes

**Conclusion.** A new cluster of 20 sites sends 6.5 to 6.8 MB for its first exchange, which is 1.1 to 1.2 times what its third takes. It had sent over 300 MB. The target was twice.

**Problem.** Any stage with more than a few groups had every site [probe](pacing.md) every link, up to 2 MiB/s at least. That is about 0.8 MB on each of 380 links, for a job in which a site sends 0.3 MB.

**Options.**

1. *Stop each probe at a lower rate.* Not built. The rate at which a probe stops is reported as the link's. A fast link would look slow, and jobs would rank, code and cut for a slow one.
2. **Probe fewer links.** A probe is taken to cost half a second of the link's known rate, or of the rate at which it stops. A site probes links in a fixed order, as far as the bytes that it is about to send pay for them.
   It begins after itself, so the filler is spread over the receivers. Placement already takes an unmeasured link for the median one, and traffic measures those that it uses.

With more than six links, the rate at which a large job's probes stop also falls in proportion, so such a job still pays for them all. Among seven sites nothing changes from 6 MiB a site.
A slice job has no budget while a link is unmeasured, since homes are chosen by those rates and last long. So a cluster of many sites still pays the old price once, at its first slice.

`bench/cliffs/sites.py 20`, on five cores of a busy machine, in turns. The MB are above the idle traffic of 0.6 MB/s. Every answer was checked.

| | First exchange | Second | Third |
|---|---|---|---|
| Before | 303, 322 MB; 6.2, 4.1 s | 178, 117 MB | 32, 42 MB |
| After | 6.5, 6.6, 6.8 MB; 2.0, 1.5, 1.9 s | 6.5, 5.6, 6.3 MB | 6.0, 5.4, 6.0 MB |

**Costs and limits.** A site with under 1 MiB to send probes no new link, so such a job may put a piece on a very slow one. That was not measured.
The budget holds for each round of probes, and a long job repeats them as rates grow stale. Memory is as it was: the largest node had 200 to 300 MB at 20 sites, where the target is 150 MB at 64.

## Measuring a link again

A small warm night was said to send 10 of its 44 MB as probes and filler. With filler logged, `warehouse.py --form small --mode copies --seed 7313` showed that to be **a wrong guess** for the night itself.
Of its 23.2 MB, parcels were 12.8, filler 0.4, the ledger and calls 3.4, and the rest framing, packet headers and acknowledgements. The two earlier nights and the days had 23 MB of filler beside 154 of parcels.

Each round of probes could cost as much as the exchange that called for it. Links that have a rate now get an eighth of that, the slowest first, since those cost least and traffic avoids them. Unmeasured links are paid for as before.
An exchange that fills a site's links for four seconds still pays for all of them, so a cold night is unchanged: 8 MB of filler before and after.

`braid cost` shows the filler under the job that had the most to send. It is kept apart from the job's own bytes, since those decide its egress limit and which slices are made.

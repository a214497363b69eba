# Egress: counts, prices, a cap and the cheapest routes

## The problem

No job recorded its bytes on the links. A model that tried braid as a new user had to read the kernel's counters, and `explain` had guessed 4.7 MB for a job that sent 47 MB.

## Counting

Leads already kept one total for each attempt, for slices. They now count by receiver, and report only the counts that have changed, with reports that are going anyway.

- A file counts as its send begins, since no report may follow a site's last send. That alone would count a send to a dark site at every try, and a cap would end a job that had sent nothing.
  Taking off every send that fails was the first idea, but a send may also be cancelled after it has arrived. So the node says how many bytes it really put on the link, and the lead takes off the rest.
- A new lead starts from what the driver has heard, and a new driver hears from the leads. If both go at once, that site's earlier count is lost. Keeping it would take a write, or a copy at every site.
- The record has each site's name once and a matrix of numbers. The write that publishes or fails the job adds it, so only a cancelled or replaced attempt costs another write.

The runs below show how near the count is. The links carried 7 to 8% more than was counted. In each cluster's first job they carried 41 to 45% more, which we take to be the filler that measures new links.

## The cap

It is in bytes, and is a fifth limit, so it needs no prices and gets the policy and the SQL's header as they are. A cap in money would have needed another unit on the same flag.
Unlike the limit on time, it is also checked before publishing. That saves nothing by then, but otherwise whether a short job fails would depend on when the driver looked.

## The cheapest routes

A review proposed one setting for what a second is worth, added to the tolls. Nobody knows that number, and it promises no deadline. So the router tries five such weights beside the fastest placement,
and takes the cheapest result that is in time. That is not the exact optimum under the deadline, but it is matched again every second.

The model's figures are means over ten seeds of `freight` in package `place`'s tests: 7 sites, 200 groups, and prices from 0.02 to 0.2. Each cell has the cost and the time, as shares of the fastest placement's.

| Keys | Within 1.5 times | Within 3 | Within 10 | No deadline |
|---|---|---|---|---|
| common | 0.82, 1.25 | 0.78, 2.09 | 0.71, 6.97 | 0.69, 21.5 |
| scattered | 0.76, 1.28 | 0.66, 2.13 | 0.60, 4.92 | 0.55, 18.2 |
| regional | 0.93, 1.13 | 0.93, 2.04 | 0.93, 2.04 | 0.93, 2.04 |
| join | 0.79, 1.15 | 0.64, 2.17 | 0.58, 5.86 | 0.53, 27.4 |

With no deadline the cost was within 0.2% of the least in all 40 problems. A matching took 13 to 19 ms in place of 5 to 8.

On real processes: four sites on links of 20 Mbps and 60 ms, with prices of 20, 80, 150 and 50. They count the distinct values among 3, 2, 1.5 and 1 million hashes. Each line has at least three runs, in turns.

| Placement | Deadline | Seconds | Counted, MB | Cost |
|---|---|---|---|---|
| priced | | 4.0 to 4.8 | 32.2 to 33.0 | 2.03 to 2.04 |
| cheapest | none | 4.9 to 5.2 | 32.1 | 1.68 |
| cheapest | 10 s | 5.1 to 5.2 | 32.1 | 1.68 |
| cheapest | 5 s | 4.0 to 4.1 | 33.0 | 2.04 |

At first the stages had equal shares of the time. The last stage, of a few bytes, then took half, and the job with 10 s cost 2.04. Shares now go by the planner's guess at each stage's bytes.
The aim is a fixed moment, since a share of whatever time is left would let the job creep up to its deadline.

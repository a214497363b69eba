# Placement among many sites

## The problem

A stage is matched every second. With regional keys one matching took 1.2 s among 32 sites and 15 to 23 s among 64, under the lock that all of a site's jobs share.
In a profile 80% was `exploreFunnels`: for each of 69 kinds and 20 rounds it built and costed a tree for every pair of sites.

## What was tried

Each row adds to those above it that were kept. Problems have 600 groups and a rebate. Seconds are for 64 sites with regional keys, without and with keys in common, on a machine
whose other work changed them by up to half. Quality is the geometric mean of the placement's expected time over the old solver's, so less is better. It is over five workloads, with
eight seeds each, and two at 64 sites.

| Change | Seconds | Quality at 7, 20, 32 and 64 sites | Kept |
|---|---|---|---|
| The old solver | 14.7, 22.8 | 1 | |
| Rank reducers and funnels by estimates, and cost only the best; fewer sweeps and regrafts in a large problem; trees, rebates and bundles in linear time | 0.73, 0.90 | 1.00, 1.00, 1.00, 1.02 | yes |
| In repairs, pass over links and options by their posted price | 0.73, 0.77 | the same | yes |
| Leave alone branches that cost under a fortieth of their tree | 0.57, 0.54 | 1.00, 1.01, 1.00, 1.04 | no |
| With that, look for the cheapest option a third as often | about 0.45 | 1.00, 1.02, 1.05, **1.22** | no |
| Keep quotes, and renew only the cheapest few | no gain | 1.00, 1.00, 1.00, 1.02 | no |
| Repair the dearest groups of all kinds, and not four of each kind | 0.48, 0.57 | 1.00, 0.99, 0.96, 0.98 | yes |
| Kinds sit out rounds in the largest problems | 0.22, 0.27 | 1.00, 0.99, 0.96, 1.01 | yes |

The wrong guess was that better pouring would buy quality. With few groups to a link the rounding decides, and most repairs were spent on groups that were nowhere near the busiest link.
Starting from the last prices was not tried.

## The result

On eight fresh seeds, quality was 0.997 at 7 sites, 0.982 at 20 and 0.978 at 32, with 0, 0.2 and 1.2% more bytes. That mean hides a loss: regional keys were 3% worse at 32 sites, and 22% in the worst
seed. At 64 sites, on the two seeds above, they were 12 to 17% worse.

`BenchmarkManySites` at 64 sites, three times on the busy machine: common keys 0.29 to 0.37 s, regional 0.21 to 0.25 s, and 2,048 groups 0.28 to 0.31 s.
A matching that would move groups solves a second model to see whether that pays, and takes **0.56 to 0.65 s**, which misses the target of 0.3 s.

## Outside the lock

A job of more than eight sites hands its matching to the caller as a `route.Draft`, and commits by its last matching until the answer comes. The decider stays pure, since the answer is one more input.
A group that was committed meanwhile is left out of the answer. With fewer sites a matching takes under 30 ms, and stays within the decision, as a lone group's always does.
The simulator plays its faults with answers that take 30 ms to 1.5 s. No real cluster of 30 or more sites was run.

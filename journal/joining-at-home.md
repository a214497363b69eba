# Joining at home

## The problem

An order and its lines are born at one site, yet a join shuffled both. Ten TPC-H queries sent 211 MB of the suite's 221, where a plan that knew where rows lie would send 6.

## Options

| Way | Why not, or what it costs |
|---|---|
| Users declare it, and loads check it | A load at one site cannot see the others' keys, and one misplaced line would change an answer |
| Join at home, and send the rows left over | It is exact only if one side's key is unique over all sites, which needs the same proof. It suits no outer join or GROUP BY |
| **Shuffle the keys first, and then only the rows of keys at several sites** | It is exact for every kind of join, with no assumption. It costs a second scan, and half a byte to a byte for each key |

No sketch can prove that two sets are disjoint, so any exact way sends a few bits for each key. Sketches only say when to try. With over 8 million keys, a 256th of them are tried first.

The router then sent whole groups to sites with idler cores, and the leads probed links that the stage would not use. TPC-H 7 sent 5.6 MB that way. `Stage.Colocated` stops both.

## Results

`bench/rivals/tpc.py` at scale 5, one run of each, with the dynamic filters too. All 121 answers are right. Before is c29452b6, from an earlier run on the same generated data.
Other work crowded the cores, so times say nothing. The links also carry probes, which grow with a stage's time, so the bytes that braid counts are the steadier figure.

| MB | On the links: before | After | Target | Counted: before | After |
|---|---|---|---|---|---|
| TPC-H, tuning | 100 | 60 | | 82 | 47 |
| TPC-H, held back | 122 | 108 | | 83 | 72 |
| **TPC-H** | 221 | **168** | 30 | 165 | **119** |
| TPC-DS, tuning | 478 | 324 | | 377 | 157 |
| TPC-DS, held back | 130 | 111 | | 110 | 85 |
| **TPC-DS** | 608 | **435** | 170 | 487 | **241** |

Both targets are missed. In counted MB, TPC-DS 80 fell from 96 to 1.1, 64 from 14 to 0.3, 4 from 85 to 30 and 11 from 84 to 35, and TPC-H 5 from 23 to 2.2.
This rule took part in TPC-H 7, which fell from 10 to 1.7, and TPC-DS 5, which fell from 5.7 to 0.2. It was not measured by itself, and nor was the wider eager aggregation.
Where it applies it costs CPU: TPC-H 7's tasks took 7.0 s in place of 5.0, and 3's 8.2 in place of 3.9.

Nine TPC-DS queries counted over a tenth and over 0.15 MB more than before: 12, 13, 17, 29, 33, 35, 61, 69 and 81, by 2.5 MB at most.
That run lacked the router's hold on summarized parts. With it, 12 is as before and 13 is better, 17 is still 7.6 MB for 6.2, and the other six were not run again.
Runs differ too: TPC-DS 67 was within a tenth of its old 10.2 MB in one, and sent 14.6 in the next.

## What failed

Every third query was held back. The first version also counted on staying at home when it chose between a broadcast, a Bloom filter and a shuffle, and when it ordered joins.
In MB that braid counted, on TPC-H at scale 5:

| | Before | That version |
|---|---|---|
| The 15 queries used for tuning | 82 | 57 |
| The 7 held back | 83 | **112** |

Query 18 went from 10 to 46 MB and took six times the CPU, since sorting all of `lineitem` at home looked cheaper than waiting for a tiny subquery. The router's moves were part of that.
So the rule now only improves a shuffle that was chosen anyway. That fix, and two in [dynamic filters](dynamic-filters.md#wrong-guesses), came from looking at held-back queries: TPC-H 3, 18 and 21, and TPC-DS 12. Those are no longer a fair test.

It was also first applied to a GROUP BY of one table. With Zipfian keys most values are rare, so they seem to lie at one site while the common ones have the rows. The test for cliffs caught that.

## What is left

**Keep the proof.** Each job tracks its keys again. A pair of loads' strays never change, so they could be a slice: the tracking side is a rollup by key, with the site in place of `braid_share()`.
A job would then track only its newest loads, and a join over old ones would need no extra stage.

**Count on it when planning.** Queries 9 and 10 still leave home for `partsupp` and `customer` before they meet their partner. Ordering the colocated join first took query 10 from 38 to 22 MB, but query 5 from 2 to 18, since it lost its filter.
That needs columns' widths when joins are ordered, and a cost for sorting at home. A side that reads an earlier stage could stay at home too, if its rows carried their site as a column.

**More strays than a task can hold.** Above 8 million the join is shuffled as before. A Bloom filter of them would serve to billions, since a false positive is only shuffled.

**Unique keys** are not built. Eager aggregation now takes operands that cannot fail, and is weighed against a broadcast, which needs no uniqueness. The rest of TPC-DS 4, 11 and 74 does:

1. For a GROUP BY that has several columns of one small table among its keys, add a stage that counts the repeated values of the narrowest. It reports that count as a summary, as a dynamic filter's source does, so the proof is for the pin.
2. If there are none, and no NULL, drop the other columns from the keys and from all above, and join the table back after the last LIMIT or before the first step that reads them.
3. That changes the tree, so every scan below the GROUP BY waits for the proof.

The version that counted on staying at home when it chose plans is in [joining-at-home-costed.patch](joining-at-home-costed.patch).

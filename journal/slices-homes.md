# Homes: the same two sites for each range of keys

## The problem

A job that reads slices saves little unless it reduces where they lie, and sends its second copy to a site that has them too. A trial by hand,
with ordinary outputs in the place of slices, sent 2.1 to 2.6 times fewer bytes where 17 were possible. The matching moved many groups off their
rows, and the whole second copy crossed.

## What was built

| Who | Does what | Where |
|---|---|---|
| A slice job | chooses homes for keys that have none, and the driver stores them; cuts at their edges; reduces at one home and copies to the other | `homes/choose.go`, `homes/homes.go` |
| A real job | chooses each part's reader by the links now; cuts where the reader or the holders change; reduces at the reader and copies to the twin | `homes/read.go` |
| The matching | takes `Reducers`, `Homes` and `Known` for each group, and routes, relays and merges pieces as ever | `place/way.go`, `route/homes.go` |

## Measurements

**On real processes.** Seven sites of two nodes, on shaped links, played `bench/days.py` with a short form of `windows`: scale 0.5, windows of 8 days, and one load a night.
A throwaway patch logged each group as it was committed, so kept bytes are the parts' sizes and the rest are the router's estimates. Each is one run, and every row was right.
There were three cores, which bound the nights and kept slices from being ready, so no time is given.

| Run | Jobs that read slices | Kept, MB | Reduced away from its reader | Output at both of its sites | Pieces' bytes that went to a relay |
|---|---|---|---|---|---|
| Seed 8814, four window jobs, the scored night | 3 | 34.4 | **0** | 100% | 36% |
| The night before | 2 | 3.8 | 18% | 76% | 38% |
| Seed 8813, all jobs, three nights | 3 | 9.7 | 23% | 64% | 53% |

The target of 5% is met once slices are ready, and missed before. Most of what moved was in two jobs of whose groups slices had 14 and 18%, and such groups are matched freely on purpose.
A run without homes was stopped for want of cores.

**Without homes, in the decider alone** (`job/homes_test.go`, three seeds, one slice of 100 MB and a load of 8 MB, links drawn anew for each job):

| Share of the keys | With homes | Without |
|---|---|---|
| A second slice has them at another pair of sites than the first | 0 | 97 to 100% |
| A real job reduces them away from their reader | 0 | 1 to 4% |
| Its output is at another pair than the slice | 0 | 77 to 78% |

So the guess that the matching moves most groups off a slice was wrong for a slice this large. What homes chiefly do is keep slices together, and send the copy to the twin.

## The choices

Only the first was measured against its alternative. The others were argued, and each has a test of its behaviour unless it says otherwise.

- **A constraint, and not a price.** The model lowers the time of the busiest link, and gives only 2% of that to halve its bytes. So it sends a whole copy over any
  link that is idle, though the night's other jobs want that link. The constraint holds for a group of which slices have a quarter.
- **Each constraint gives way.** A site that is dark, full, draining, barred or out of reach is passed over. A copy leaves its twin if the difference would take four times
  as long as a whole copy on the fastest link, or if the link is too fast for packing to pay. A group leaves a reader whose processors would make it late (this last has no test).
- **A real job goes by where the parts lie,** and never by the homes on record. Slices whose homes differ then need no case: runs of parts that share an edge
  are read at the site that holds the most of them.
- **The router reports the homes.** The first plan was to let the first slice be matched freely, and to derive homes from its manifest. But a free matching
  interleaves its reducers, so thousands of groups would have to be coarsened into 64 ranges, most of them wrongly. Nor can a manifest tell a stand-in from a new home.
- **At most three ranges for each site,** and no more than the slice has groups, unless [links are slow](#six-ranges-on-one-link). Each range is a group, a part and a ledger entry in every later slice, however small.
- **Homes are matched at typical rates,** a geometric mean over the last day, with no other job's load. Processors count as twelve times slower, since at night the links
  carry only the last load and the reducers work through everything. A site that has no rows in the first slice is expected to bring its share of the table.
- **Small families draw lots.** One range would always go to the best pair, and so would every other small family's. So it is matched as 21, and draws one answer.
- **Keys that were never seen have no homes.** They borrow a neighbour's until they are a third of a slice, and then get ranges of their own. One rule thus covers the first slice,
  keys that begin with a time, and days that are sliced out of order. "Divide a range that is crowded" was rejected: one site's late load of regional keys crowds a range too.
- **A lost home has a stand-in, and is not replaced on record.** It may be back in a minute, with 29 days of slices. The stand-in comes from a hash, so
  a home that never returns is in effect replaced.
- **All homes are chosen afresh** for a slice with four times the rows that the family has, or once the sites have doubled. A window then moves its older slices every night until they
  slide out, which is why one new site changes nothing.

## Slice jobs and real ones

Links, slots, backlogs and tolls already went by priority. Three things did not. A background job counted as a rival, which kept a real job from starting early and from cutting
finely. Its tasks counted in the queue that a site posts, which turned reducers away. And it had idle links probed all day. The first two now leave background jobs out, and a slice job
probes only while a link has never been measured. What each of the three gains was not measured. A slice job also never starts early, since that sends more bytes.

## Six ranges on one link

In `windows` (seed 5201, six crowded cores), a night took 191 s. For its last 70 s one job waited for slices while little but Hamburg's link to Chicago was busy.
A date of that series is 2.7 MB, so it had six ranges, and each had drawn its homes by itself. A second copy is never relayed, so a pair that is drawn often binds every slice.
I inferred the draw from the links' bytes, and did not read the homes.

A range now has as many bytes as the middle link carries in 2 s, but at least 128 KiB. Large series had the most ranges already.

| In the decider, 20 draws for 2.5 MB | The busiest pair's share of the keys |
|---|---|
| Six ranges | 0.17 or 0.33; mean 0.24 |
| Six, each passing over the pairs that are taken (not kept) | the same |
| **Twelve** | 0.08 |

The same night then took 91 s, on cores that were quieter too. Charging for the links' time while homes are chosen was also tried in the decider. It raised a later job's time from 5.8 to 10 s, and was not kept.

## A lost home

`bench/slices.py lost-home` kills the one site of five that has no input. On seed 5107 a night went from 2.2 s and 5.1 MB to 5.0 s and 13 MB, where a cold one takes 8.4 s and 55 MB.
On seed 5105, with the fewer ranges, it went from 5.5 to 21.5 MB. The target is 1.1 times. The ranges that had their twin there presumably send their whole second copy, until those slices slide out.
The remedy is to copy such parts to the stand-in during the day. It was not built. Dropping the slices would be wrong for a dark site that has input, since they could not be made again.

## What is left

- A slice that was made while a home was away has no twin there, so its rows are in the copy of every job that reads it. Nothing makes it again.
- Two first slices of one family that run at once choose different homes, and the last to store them wins.
- A real job still probes links as if its slices had to cross them.

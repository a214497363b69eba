# Half an hour without the largest site

**Conclusion.** Two things wasted bytes while Hamburg was dark. The links were probed for as long as the cut lasted, and the other sites gathered their pieces
at the best *live* site, which is a detour whenever Hamburg is the best reducer. Now a waiting job probes nothing, and groups are matched as if the dark site were
back. With a cut of four minutes a real run sent 1.30 times `backlog`'s bytes, and with ten the simulator sends 1.18 times. The time after the return did not change
in the simulator, since Hamburg's links were full then already. **With the true half hour both targets are missed:** 1.37 times the bytes, against 1.3, and 1.31 times
the links' need after the return, against 1.2.

## Where the bytes went

One run had sent 866 MB on 186 MB of input, and nobody knew why. At debug level each carrier logs its parcels, so I set those against the links' own counters.
This is `backlog` (seed 1, scale 0.4, `--speed 0.5`) with Hamburg cut off from 20 s to 260 s, on real processes and six busy cores. Both runs had `bad=0`.

| MB | Before (`f7d5e9f`) | After (`d01b95e`) |
|---|---|---|
| Parcels: pieces and second copies | 400 | 368 |
| All else, in each second of the dark with nothing to send | 0.52 | 0.07 |
| On the links in all | 599 | 493 |
| The same night with no cut | not run | 378 |
| Seconds from Hamburg's return to the end | 82 | 68 |

Other work landed between those commits and made tasks cheaper, so the last row is not this change's gain.

**Probes.** 0.52 MB a second for half an hour is 900 MB, whatever the input. A lead keeps its idle links measured while a large exchange is under way, and an
exchange that waits for a dark site is under way for as long as it waits. A stalled job now counts only while it has something to send (`76e0ed1`).
The simulator has no probes, which is why it never showed this.

What is left, 0.07 MB a second, would be 130 MB in half an hour: under a tenth of `backlog` at scale 2, but a third of this small one. I did not break it down. Waiting jobs
repeat their orders every five seconds, and links and the ledger have heartbeats. Two bursts of 5 and 10 MB came at the times of faults of nodes.

## Where to gather

| Option | Simulated bytes over `backlog`'s | |
|---|---|---|
| Match among the live sites, and bring all pieces to that reducer (before) | 1.27 | After the return most groups are better reduced at Hamburg, so their pieces travel again |
| **Match as if the site were back, and stop each piece before it would need that site** | **1.18** | The dark site's links count at their last rates, behind what earlier groups will need of them |
| The same, with its links at half their rates, since the others have the dark time to work in | 1.18 | No better, and one more constant (`30a6038`, `DARK=2`) |

These are seeds 1 to 6 at scale 2 with a cut of 600 s. The seconds from the return to the end were 156, 72, 244, 405, 76 and 97 before, and 157, 66, 230, 412, 93 and 96 after.

Two smaller faults showed on the way, and also apply to any group that is matched again. Pieces that had come to one site were not merged there before they went
on, because the solver sees one amount for each site. And a second copy was packed only against the pieces of the latest route, or against none if its way was chosen
again; it is now packed against whatever pieces both sites have.

**After the return.** The target was 1.2 times what Hamburg's links need for its own pieces. In the real run they were 91% full over those 68 s, so it took
1.09 times what they needed for the bytes that they carried. They carry less than Hamburg's own pieces, because it reduces the groups for which that is cheaper.

**What did not work out.** Seed 5 is a fifth slower after the return. There Hamburg's links come back strong and Osaka's weak, and pieces that waited at Osaka for
Hamburg would have done better to leave in the dark. Nothing knows that in advance.

## The true half hour

These are single real runs on four cores, and all were right. Each `backlog` has the same seed, scale and speed as its `outage`.

| `bench/run outage` | Code | MB; `backlog`'s | CPU, s; `backlog`'s | From the return to the end |
|---|---|---|---|---|
| `--seed 81903 --scale 1 --speed 0.25` | `3538594` | 1,095; 801: **1.37** | 3,509; 942 | 226 s, with Hamburg's outgoing links 76% full: **1.31** |
| `--seed 81901 --scale 1 --speed 0.5` | `52c2b50` | 1,250; 1,116: 1.12 | 2,953; 1,024 | 183 s, 49% full |
| `--seed 81902 --scale 0.25 --speed 0.5 --earlier-nights 1` | `9bbd129` | 505 | 2,537 | 93 s. None of 200 earlier outputs was copied again |

Only the first row is a fair test. In the second, other work shared the cores, and its `backlog` was starved and probably sent probes all the while, which flatters the ratio.

- **The quiet part costs 0.06 MB a second,** or 110 MB in all. By the sockets' counters it is heartbeats and their acknowledgements, about 180 packets a second at one site. It does not grow with the data, so at scale 2
  the ratio would be about 1.30. That size was not played.
- **A node's death in the dark has its pieces sent again,** since each lies on one node. That was about 65 MB in the second run. A job that waits for a dark site could as well wait for the node.
- **After the return** Hamburg's links were under half full for 50 s, and then 95% full. Hamburg had had only 20 s to map, and its 13 nodes then shared four cores with 22 others, so more cores may well meet the target.
- **The CPU is mostly the waiting:** the 35 nodes and their 200 jobs use more than a core throughout.

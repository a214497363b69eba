# A store that throttles, refuses one node, or has archived an object

## The problem, and how we knew

A review against S3's documents played three things on a mock store (M1380 to M1382). A listing is all or nothing, so one failed GET
among 1,500 threw the rest away. One archived object stopped every job on its table. One empty `_$folder$` object failed them all.

## Failed requests

- **Chosen: try the file again, and then give its lot to another node.** A file gets eight tries, with pauses that double from 0.1 s. Each
  begins with an empty copy and makes all the checks. A refusal (4xx) and a changed version are not tried again. A node fetches a whole lot before it
  stores anything, so a lot can move only while it has left nothing behind, and no file can count twice or in part.
  A node that fails takes no more lots in that listing, so one forbidden object costs one try at each node.
- **More tries in the client library** would not cover a body that breaks off, and would delay every error of a listing. It was not built.
- **Keeping finished lots from one listing to the next** needs their open load to outlive the listing, and their types to be agreed again.
  It was not built. So an outage of more than about ten seconds for each node, or a node's death, still costs a second reading.

Each figure is one run of the review's scripts on its mock store. Two clusters shared two cores, so the counts of good GETs say more than the times.

| Store | Before | After |
|---|---|---|
| Sound, 1,500 new files | not run again; the review had 22 s on other cores | 34 s, 1,500 GETs |
| 0.3% of bodies break off | 141 s, 6,668 GETs | 39 s, 1,500 GETs |
| 20% of GETs get 503 | not run again; the review had no end in 150 s, 8,842 GETs | 45 s, 1,500 GETs |
| One node of three is refused, 420 new files | no end in 90 s, 6,568 GETs | 12 s, 421 GETs with the first attach |

The second and third rows have one node, so their gain is that of trying a file again. A refusal is not tried again, so the last row's is that of moving a lot.

## Archived objects

- **The storage class does not decide.** A restored object is still listed as GLACIER, and Intelligent-Tiering's archive has no class of its own.
  Only the answer to a GET decides. The class says which new objects to ask for first, so that `braid attach` fails before it reads the rest.
- **Chosen: leave the object out of a job's listing, and record it in `intact.Record.Unread`.** Its partition is incomplete until a listing has read that
  path, or `braid attach` is repeated. Deleting it does not release jobs, since a listing has shown it. To the four rules it is simply absent, so they are unchanged.
- **Treating the partition as one that waits for a marker** was the first plan. The files beside the object have been read by the time that it is found,
  and each listing would have read them again. It was not built.
- The ledger has only a hash of the path. The name reaches a job in the lister's answer. So the note that `braid submit` prints, which is made from the ledger,
  says only that the partition has lost rows.

## What went wrong

The first version sent the archived files back from the reading node as whole structs, whose unexported hash of the path did not cross the wire.
The partition was then held for good. The test of a restore found it. The node now sends names.

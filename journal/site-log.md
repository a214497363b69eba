# The site's log

[Each site owns its ingest](site-ingest.md), and so needs a replicated record that it can write while it is cut off. That is package `voter`, run a second time in each node.
The design's open risk was whether it could run twice. It took one field, `Config.group`, and a dozen branches on it. Seats, marks, positions, scrubs and the steward are shared.

Three things are new, since no operator founds or restores a site's log.

## Two nodes

| Option | Why, or why not |
|---|---|
| A voter and a learner, with a flag in the ledger that the learner is in step. This was the first design | Every write, and every read that a cut or the publisher acts on, would have to wait for the learner outside Raft. Watches would still show what only the voter has |
| **Two voters, and the survivor begins a new era** | Raft itself puts each write on both. The survivor commits its whole log, rebuilds it as a cluster of one, and claims the era in the ledger. The old era cannot commit without it, so a wrong guess that the other is dead costs only time |

Revisions go on unchanged, so no other code can tell. The survivor must be sure that the voters were just those two. So it refuses if the doubtful end of its log changes the voters,
or if it lacks the revision that the leader recorded with them: etcd commits by the old voters until it has applied a change.

The same step lets three nodes lose two in turn, since the steward removes a dead voter even when no node can take its seat.

## Most voters down

The first design began a new epoch after a minute. That would give up confirmed loads which the silent disks still have, and its debt holds jobs just as waiting does, but then needs an operator.
So the site waits, until enough voters have answered with an empty, old or corrupt disk, or have been removed. The price is that it cannot load meanwhile.

## Epochs

A new epoch raises the revision to its number times 2^36. So a position is one number, positions compare across epochs, and nobody reads the epoch apart from the revision.
A client is bound to one epoch, and gets it only after `sitelog.Preparation` has run. That one gate serves the lost log's debts, the migration and restores of the ledger.

## What it costs when idle

Three sites of three nodes, with one table, over 20 s, from `/proc` on a crowded machine:

| Process | Before | With the logs |
|---|---|---|
| A node | 0.8% of a core, 45 MB | 1.4%, 49 MB |
| A member of a site's log | | 0.7%, 15 MB |

A site has at most five members, so a cluster of seven sites pays about half a core and 0.7 GB, whatever its size.

## What went wrong

- A node took 7.4 s to join after a new era, and a site had one copy for that long. A new member counts as ready once it has applied a write of its own. It got that write inside the snapshot, and etcd repeats it only after its timeout.
  A read through the leader now counts too. `TestThreeNodesCanLoseTwoInTurn`, which has two such joins, went from 29 s to 14 s.
- A site of two nodes, of which one came back empty while the other was down, began a new epoch at once, since those two voters could never commit again. But the other had every write, and could have gone on alone.
  A drain's test showed it. Now no voter may be merely down.
- A drain at a site of two nodes took the leaving node's vote at once, so the log was on one disk for the whole drain. That node now keeps its vote until it is removed.
- With one disk after another hanging ([I7](bugs/I7.md)), the steward gave the free seat to the node that it had just removed, and waited for it. The log shrank to one voter while two sound nodes had no seat.
  Such a node is now asked last, and a learner that makes no progress for 5 s keeps no other from trying.
- The doctor passed while a node that had just joined had no vote yet, and the loss of the first node then stopped the site ([C5](bugs/C5.md)). It now warns until the vote is given, and a log that is short looks for a node three times a second.
- The same reproduction showed that a node which had just got its vote would not go on alone until the log had had another write. Etcd had not yet saved that the vote was committed, so it looked doubtful. What a member has applied now counts as committed.
- If one of two founders died before the first election, the other would not go on alone, since it was marked as still catching up. A founder no longer is.
- A new epoch first took only the old copy's database, which lacks the last tenth of a second. It now replays that copy's log too.

## Proving a survivor whole

At first only one of two voters could go on without a new epoch, and only by the ledger's record of them. That held jobs after [M5501](bugs/M5501.md) and [M7002](bugs/M7002.md), though nothing was lost.

| Option | Why, or why not |
|---|---|
| Never go from three voters to two unless the ledger can record it | A dark site of three nodes could then not lose two in turn |
| **The leader notes the two voters in the log** | The record only proved that the survivor has a write from after the change, and that write can be the note itself. It is withdrawn before each change, since the same two may come back |
| **An election in which lost voters take part,** by the position that they keep beside their certificates | It is Raft's own rule. It relies on that file never being behind, so a member now stops if it cannot write there ([M7003](bugs/M7003.md)), and a file with an old mark does not count |

## What is left

A survivor that lags by even one write, or whose fellows have lost their certificates' folders too, still begins a new epoch.

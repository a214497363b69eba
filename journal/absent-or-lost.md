# Absent or lost

**Conclusion.** A dark site's copies of outputs are trusted for four hours. What is known to be lost is copied at once, and `braid lost SITE` makes it known. Each file is judged again
just before it is sent. A surplus copy is dropped in the ledger for two survivors that have read theirs from disk and have never been dropped themselves. The keeper does nothing for an output
unless something about it has changed.

**Problem.** After 90 s of silence, all of a site's outputs were copied again. A whole round was judged at its start, so after a cut of 105 s, 67 of 69 copies were made once the site
was back. No surplus was ever deleted. And every round read every manifest: nine idle nodes used 1.35 cores with 6,200 outputs kept.

## Result

`bench/run outage --seed 270051 --scale 0.1 --earlier-nights 1` keeps the 200 outputs of an earlier night, and reads the disks for new copies of them. One run each, on four busy cores.

| Build | Hamburg is dark for | Wrong or failed jobs | Earlier outputs copied again |
|---|---|---|---|
| Four hours of trust | 1,800 s, the whole scenario | 0 | 0 of 200 |
| The same design with the old 90 s, as a control | 170 s | 0 | 30 of 200 |

In the first, no node's log has a copy of that night's own outputs either. `braid lab chaos` trusts a dark site for 1 s. With seeds 7101 and 7102, keepers made 35 batches of copies and
dropped 34 batches of surplus, and no promise was broken.

## The clock

A timer in the lead's memory would start again with each new lead, and nobody else could say when it ends. So the first keeper that misses a site writes the time to the ledger, and the
site's own keeper deletes that record when it is back. This goes by wall clocks, which [keeping.md](keeping.md) avoided. But it decides only when a copy is *made*, so a wrong clock costs bytes or time.

The price of waiting is four hours in which a second site's loss, with the first never returning, loses output. The doctor says so for as long as it lasts.

## Deleting a surplus

An order to delete cannot be called back: a paused node may carry it out at any later time, after the same site has been given the file again. These were argued, not raced.

| Option | Verdict |
|---|---|
| Delete what the manifest does not name | A new copy is unnamed until its write. Unsafe |
| A site that was dropped never holds the file again | Safe, but a cluster of three sites can then never repair that file |
| A new owner for each repair | Safe, but a third kind of owner in the store, the lead, the sweep and every reader |
| Each node checks the ledger under a lock that confirming also takes | Safe, but a second way to delete, and a read of the leader for each |
| **A site that was dropped may hold the file again, but never counts as a survivor** | No order to delete has ever existed for a survivor. It needs only a list in the manifest, and the ordinary sweep deletes |

What this leaves: if fewer than two holders have never been dropped, a third copy stays.
It goes with the output. A copy that no manifest names, as when its sender died, used to stay too. Its site now reads it, has itself named, and so makes it an ordinary surplus (`keep/adopt.go`).

**That was not enough for a drain.** At first a late deletion could take a copy that had been made again, "as a failed disk could". But a drain counted such copies, so a site could be removed on the strength of two
that were both about to go. It also ignored a drop that was on its way to the ledger, with the leaving site as one survivor. Both were found by reading, and never seen in a run.

| Remedy | Verdict |
|---|---|
| A drain counts only copies that were never dropped | Safe, but in a cluster of three sites it could never end |
| A pledge at the node, which refuses older orders | It must outlive a restart, and pass to each copy that repair makes |
| **Mark, read the ledger, and delete what is still marked** | Making or confirming a copy clears its mark, and so does a restart. It needs nothing on disk, and one read of the leader for each output (`store/surplus.go`) |

A drain now has such copies confirmed, and a drop guards the record that says whether its survivors are draining. A removal is refused if the drain was undone while it counted, and two drains at once
learn of each other from the ledger. The count used to read all manifests within one request's 15 s, which ninety nights would never fit. It now goes on in the background.

**Found while writing the test:** a first holder that returned with a corrupt copy, beside a second that may survive and a third that may not, was neither repaired (there were two copies) nor dropped
(there was one survivor). It now gets the file back.

A job that reads an output has fixed the site for each part, so dropping waits for it. A download asks every site, and needs no such care.

## Idle work

The keeper follows changes to jobs' records, and compares each output's number of files at the site with the lead's count when that may have fallen. Only outputs that differ are looked into.
**Wrong guess:** that one signal, "some copy has gone", would do. At 400 nodes that fires every few minutes, and each time would read 18,000 manifests.

`go test ./internal/storage/keep -run GrowWithHistory -v` counts the same work with 4 outputs and with 404: one read of the ledger for each idle round of a keeper's auditing, watching, expiring and mending, and no file looked for
after a node's death or a change of lead. What still goes through all outputs follows an event: a job's record changing, a site changing its condition, or a new count. One lead also looks for expired
outputs once a minute.

`go test ./internal/storage/keep -run XX -bench IdleRounds` plays a round at three sites with 18,000 outputs, in one process with a real etcd. A round comes every 3 s. These times are from a busy machine.

| | A round |
|---|---|
| Auditing and mending follow changes, but expiry lists all records each round | 40 ms |
| Expiry follows changes too | 1.5 ms, and those 40 ms once a minute |

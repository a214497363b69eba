# What a lead knows of stored files

**Conclusion.** A lead knows where a stored file lies only while a job or a reader uses it. It asks the nodes for a load's files when a
job first reads that load. After a node has come or gone it walks through all files, a page at a time, and remembers only those with too
few copies or too many. With 90 nights at 400 nodes, a new lead starts its first map after 0.23 s and holds 40 MB. Finding what an absent node
had still takes time in proportion to the history: 29 s, in the background.

All timings are single runs on a machine that was busy with other work. The code is `internal/decide/replica` and `lead/lookup.go` (`dfa80cc`, `ff6fc5a`).

## The problem

Each node named all its files to each new lead, which kept them all. After seven nights of 8 MB splits that was 3.8 GB and a minute, while a
site counts as dark after 4 s. The lead asked the ledger about every owner every 10 s, and decoded its list. It copied all files of a node that
was away for 5 s, sometimes before it had heard the others, and never deleted a copy.

## The options

The model is Hamburg: 400 nodes, and each night 200 loads of 110 splits of 256 MB and 200 outputs of 70 parts. Ninety nights are 8.5 million
copies. The first three rows are from `go test ./internal/decide/lead -run - -bench Rival -benchtime 1x` at `af62303`. Only their central cost was built.

| Design | Nights | Heard before the first task | The lead's work | Its heap |
|---|---|---|---|---|
| Every file, as before | 1; 7; 30 | 10; 69; 294 MB | 0.3; 2.3; 12 s | 32; 171; 792 MB |
| A summary from each node for each owner | 90 | 415 MB | 4.4 s | 229 MB |
| The same, with 8 MB splits | 90 | 514 MB | 4.2 s | 228 MB |
| Computed placement | any | none | none | none |
| **Ask, and audit by pages** | 1; 7; 90 | 5 MB | 0.21; 0.21; 0.23 s to the first map | 26; 27; 40 MB |
| The same, with 8 MB splits | 90 | 87 MB | 5.3 s to the first map | 671 MB |

The last two rows are from `go test ./internal/decide/lead -run - -bench TakeOver -benchtime 1x`. They include a job over one whole night, which is
most of the heap, and one absent node. The clock leaves out the nodes' work, the network and the election. No split was copied.

**Summaries** were the first plan, since they look independent of the number of splits. But a load of 110 splits has 330 copies for 400 nodes, so
there were exactly as many summaries as copies. Fewer, larger loads would make that better, but not the outputs, and it grows with each night.
A summary also says only that an owner is short, not by which file, so the listing would have been needed anyway.

**Computed placement** needs no knowledge at all, and each node could work out which of its files a lost node shared. It lost on what it forces. With
16,384 groups the fullest of 400 nodes had 1.29 times the mean, whatever its free space. Adding 40 nodes moved 9.2% of all copies. A part would have to
leave the node that made it. And while copies are moving or a node is full, a file is not where it is computed to be, which takes Ceph's peering to get right.

**A digest that cancels** was thought through and not built. If each node adds up its files' hashes modulo 3, the site's sum is zero when all files have
three copies, and a healthy site needs no walk. But a take-over nearly always follows a death, and a dead node's files are in every bucket.

**The walk's cost** is what remains. At 90 nights it took 6 s of the lead's work, paced over 29 s, and no step held up tasks for over 0.05 s. With 8 MB splits
it took 95 s over 8 minutes, and the longest step of that run was 0.7 s. So large splits matter here too: a last copy is found only when the walk reaches it.

## Telling absence from loss without a list

At a site of 400 some node is always away. When another comes back with an empty disk, its files must be copied at once and the first one's must not, yet the
lead has a list of neither. It goes by time. Each absence causes a walk, and the files that this walk newly finds short are put down to that node. A
file that is found short later cannot be its. Two events within one walk cannot be told apart, and then files that still have two copies wait out the grace.

A new lead goes on with the grace of a node that it already knew to be away, or a site whose lead kept changing would never repair.

An output has two copies at a site, so one absent node makes its parts urgent. That follows the rule that a last copy is repaired at once. It does mean that
killing a lead copies that node's parts until it returns: 488 files in a small run of `braid lab ninetieth`. Three copies of outputs, or trust in the other
site, would avoid that, at the cost of disk or of a copy over a slow link.

The stopgaps that this replaces (`57c9f92`, `64621b7`) held repair back because its copies took jobs' space for good. Now they are deleted.

## Deleting a surplus copy

The first idea was a round number from the ledger, which survivors would promise and victims check. That needs a quorum, and a promise that outlives a
restart. Working out when a promise could be forgotten showed that the number was not needed. A node has one connection to a lead at a time, so a victim's connection
is already a lock. `replica/trim.go` has the proof.

`TestSurplusCopiesGoAndNoFileFallsBelowItsCopiesByThat` aims faults at the moments of confirming and deleting. At `7b68c60` it passed 100,000 seeds (`-seeds 200000`), with two
million deletions. On the way there:

- It found a real bug, in about one seed of 7,000. A copy ended between two nodes' answers to one listing, the listing looked right, and a fourth copy stayed until the next walk.
- In 62 seeds, faults destroyed all three survivors after they had confirmed and before the victim deleted. No protocol prevents that: it is the loss of three copies at once.
- With the fence taken out, 20,000 seeds lost no copy, because two leads seldom race so closely. So the simulator now checks the fence itself, and
  `TestAVictimThatHasBeenAwayIsNotToldToDelete` plays that race by hand.

**A disk that hangs** leaves its node connected, and unable even to cancel a task. A file had one task at a time, so a hung confirmation, deletion or copy blocked its repair for good, down to the last copy
(found by reading; `TestANodeWhoseDiskHangsBlocksNoRepair` failed in all three ways). Now no copy waits for a trim, an overdue task counts as failed, and its node gets no other until it answers.
Only the next trim waits for a deletion, as the proof needs, and the copy that is being deleted does not count meanwhile.

## The idle node

The sweep now follows the ledger, and asks only about owners that change. A new lead asks once about each owner, and reads its list only if the site has
another number of files than the record says. The scrub ran at 16 MiB/s or 512 files a second for ever. It now runs at 4 MiB/s or 16 files a second, which took 0.3% of a core with large files.

Following the ledger first assumed that a voter which has told of a write also shows it to reads. It does not: etcd notifies its watchers just before it
advances the revision that reads use. With three test processes on two cores, 53 of 62,391 local reads made on a watch event were from before that event.
The sweep then takes a dropped output for kept, and does not ask again until the daily walk or the next lead. That is the likeliest reason why seed 1802 of
the check, at a load average of 103, left one part of a dropped output on one node; the logs do not record the read. Now a fate that is older than
the last change told is read again by the leader (`TestAFateIsNeverOlderThanAChangeThatWasTold`). Reading every fate that way would cost a round trip between sites for each owner.

On a new cluster of eight nodes, those that neither lead nor vote used 0.3 to 0.6% of a core, and leads and voters 2.9 to 5.8%. That misses the target of 1% for those
two duties, but does not grow: `braid lab ninetieth --sites 2 --nodes 6 --other-nodes 2 --unshaped --files 50000 --jobs 20 --outage 0`, in which most nodes have such a duty, gave a median of 3.3% on the first
night and 3.7% on the ninetieth.

A node's start still costs a look at each of its files: 0.6 s for the 21,000 of ninety nights, from 0.9 s (`go test ./internal/storage/store -run - -bench Open`, with a warm cache). Making
the readers' links only when they are needed would save more, but a reader could then take a name that another owner had just released for a lost file. That risk was not worth half a second.

# A table of 182,000 loads

**Conclusion.** A table's version key names the records that its write changed, so a node reads only those. Versions that only add loads share one array, and an index finds the
loads that an offer must be compared with. One more load then costs about the same at any size. **The target of 100 MB is missed six times over,** and needs folding.

All figures are single runs, on four cores of a busy machine.

## The problem

[history.md](history.md) foresaw it. For each new version the voter walked all of the table's keys, and the node sorted and copied all of its loads twice. A load makes five versions, and every lead reads each of them to judge its files.
The loader's node then went through all loads about ten times more: to compare files, to check partitions' names, and for retention.

| Loads in the table | 200 or 260 | 3,000 or 2,600 | 26,000 | 182,000 |
|---|---|---|---|---|
| 571efa79, by the review of scale: CPU for a beginning and a commit | 10 ms | 60 ms | 600 ms | 5,700 ms |
| Its heap, a node and a voter | 7 MB | 28 MB | 230 MB | 1,575 MB |
| `BenchmarkMicroBatches` after: those and the three notices, the mean of 288 | 11 ms | 10 ms | 11 ms | 15 ms |
| Its heap | 11 MB | 33 MB | 172 MB | 1,082 MB, of which the node has 598 |

On three real sites (`bench/cliffs/loads.py`), the cluster's CPU for a load was 132, 144, 166 and 188 ms in the first four rounds of 432 loads before, and 268 ms in the seventh.
After, it was 186, 191, 204, 219, 215, 208 and 197 ms in the seven, on a machine that was then about 1.4 times slower and with a second cluster on the same cores. So the last round cost 1.06 times the first, where it had cost 2.0 times.

The three changes below were measured only together.

## Finding what has changed

| Option | Why not, or why |
|---|---|
| A watch | A reader cannot tell that it has reached the reader's revision. One that starts in the past waits for etcd's round of 100 ms. |
| List only the newest ids | A load's id has the version at which it began, which may be old. |
| A mark for each range of ids | The marks grow for ever, and a busy range is still thousands of keys. |
| A log under keys of its own | It needs trimming and a floor. |
| **The version key's earlier values** | Etcd keeps and trims them already. It adds about 45 bytes to a write. |

Only the last was built. The value is made from the transaction's own writes, so no caller can forget it. A reader follows the values back until it arrives at the very one that it has. Anything else makes it list the keys
as before: an old value, a large write, a compaction, a restore, or a second spent on a far voter. It also lists them once in every so many versions, since the count is what finds a record that a damaged voter did not show.

## Sharing arrays

Some sixty places take `Table.Loads` as a slice, so a persistent tree would have changed them all. A commit always sorts last, so a version appends beyond the end that earlier readers know, and a pinned version is a prefix.
Any other change builds the arrays again. Under retention that is some twenty times a day.

## The index

Each lookup gives a superset, and the old code goes through that. So the rules for copies did not change. The hashes of files, paths, rows and partitions lie in one flat array, at 8 bytes each.
Questions about partitions go to the *typical* loads: the first of each site in each partition.

`TestAMirrorThatFollowsChangesEqualsATableMadeFromScratch` compares all this with a table made from the raw records, on random histories with real restores.
Writing it showed that a node took a lower version for one that another reader had overtaken, and so would have kept its table from before a restore. It now compares the revisions too.

## What is left

- **Memory.** A load takes 3.3 KB: 640 bytes of struct, and most of the rest statistics of 12 columns. 100 MB would be 550 bytes, and the voter's own index of keys is larger than that.
- A node's first reading of such a table takes 6 s, and its first statistics 1 s. A job still goes through all small loads to skip them, at its driver and at each site.
- A load reads the lists of its site's other loads in its partitions. That is 288 at most in a day, but all of them in a table without partitions, or for a path that is used every time.
- A loader that offers loaded files again adds up its site's rows twice, which takes a few milliseconds at this size (a guess).

## What folding should look like

It alone removes the first two. It was not built, because it changes replacing, reverting and the identities that slices name, all of which were being changed on the same day.

- Fold one site's loads of one closed partition into one record, by one write that guards the version, as a move does. The old records end in that version, so pins keep them by the usual rule.
- The fold keeps its members' ids and units in a file beside its lists, not in the record. `ledger.UnitOf` then gives several units, and `drop --load` of a member unfolds first.
- Its list of sources is the members' lists together. It has over 15 files, so the search for copies already treats it as a large load, at 8 bytes a file.
- `First` is the oldest member's, and the check for outdated outputs must take a fold for no new rows, as it takes a move.
- Merge the small splits in a second step, as a heal. 182,000 records become 630, and today's 2,016.

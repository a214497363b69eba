# The second copy as a difference from slices

**Problem.** Once a job reads slices, only the last load's pieces cross a link, and the output's second copy is nearly all that is left.
A trial with plain outputs in place of slices sent 2.1 to 2.6 times fewer bytes, of a possible 17. The site that takes the copy, the twin,
holds the same slices, so it knows most of the output already. [Packing](packed-parts.md) could not use that:

- it held the base in memory, and cut it short at 48 MiB, while a full group takes several hundred;
- it matched one row for each key, and needed the key among the output's columns;
- it learned from the part's first 2,048 rows, which are just the new ones;
- it named base rows by their places in DuckDB's output, whose order depends on the slot's memory once DuckDB spills.

## Design

**The base is made as a piece is** (`kernel/base.go`). Both sites read the slices' parts, keep the group's keys, and sort and fold them with any pieces that
both have. That is the base of a plain rollup, and takes no SQL. For anything else they run the stage's Reduce on it, 8 MiB of keys at a time. All sizes
that bear on an order are constants, so ties and float sums come out alike in slots of any size. Rows beyond a 32nd of the slot go to files that
are mapped (`lane.Spool`).

**A row follows a trail** (`lane/diff.go`, `match.go`). Both ends expect the first unused base row after the last match, and such a row costs almost nothing.
Otherwise the writer tries up to 12 rows with the same key, and then an index of whole rows. If the output lacks the key, or very many rows share it,
the column whose values in common take the most bytes serves instead. A changed number goes as a difference where that is shorter. That also makes it cheap that
the real job added its floats in another order than the base did. The choice among bases is made by coding 32 stretches from all over the part.

**Nothing is ordered** (`lead/pack.go`). The sender takes the parts that both sites hold by the slices' records, and names them by a bit each. A month's hashes
would be 6 KB a group. It leaves out a part that has gone into a base piece, which would count twice. The receiver checks the rebuilt part's hash as
before. If it lacks a part or a record, or the hash differs, the part goes plain.

**The router** counts what the slices explain (`route/pack.go`). It also packs a part of under 48 KB if that spares the link 40 ms, which is about
what the two tasks took for a small group. With slices, a join's pieces are bases too. Without them its rebate is still zero.

Options that were not built:

1. *Both sites reduce.* The twin would need all the new rows, where a difference has only the values that won. Floats would have to be added in one order.
2. *Reduce straight from the slices' files.* A join's base would then be in the order of the slices, and the part in that of the keys, so every row would need a pointer.
3. *Sort every output by its key,* and compare two streams. It needs no index, but every job would pay for the sort.

## Bytes

One group, in the kernel (`BenchmarkTwin`). The figure is the copy as a percentage of the same part packed with no base, which is itself smaller than the Parquet.
A day has slices of 12, 6, 3 and 2 hours, so 4.2% of the rows are new. A month has 29 slices, and 3.3%.

| Output | 48,000 rows | 1 million | 8 million | A month of 1 million |
|---|---|---|---|---|
| Sensor rollup | 4.9 | 4.9 | 4.9 (of 56 MB) | 4.0 |
| The same with `HAVING` | 7.8 | 7.8 | | |
| The same without its key* | 10.4 | 10.3 | | |
| A mean of floats | 13.0 | 14.5 | | 13.6 |
| Narrow rows, with a key of two columns | 8.6 | 8.1 | 7.9 | 6.7 |
| Only new keys | 4.5 | 4.3 | | |
| Distinct count | 10.1 | 9.5 | | |
| `lag` and a running sum | 4.5 | 4.5 | | 3.6 |
| A rank from the latest row | 4.5 | 4.5 | | |
| Join, 8 rows a key | 5.0 | 5.4 | 5.3 (of 100 MB) | 4.3 |
| Join without its key* | 6.0 | 6.5 | | |
| Join, then rollup | 9.0 | 8.6 | | 7.4 |

The first two columns, and so the rows marked *, are from before another column could serve as the key. That was added for a rank over seven keys, where
every row changes and none was matched: it went from 100% to under 8%. A sixth of the keys change, so a mean cannot go much lower.

The receiver had a slot of 256 MB, and the sender one of 2 GB. With 8 million rows the receiver's peak was 634 MB for the rollup and 1,085 MB for the join,
counting the mapped files' pages, which the system can take back. Its private memory stayed under the guard's 832 MB, and was not measured more closely.

### On real processes

Seven sites with equal shares of 2 million rows, on links of 2 Mbps and 60 ms. Slices of 12, 6, 3 and 2 hours were begun by hand, and the router chose their homes.
The figures are MB that left the sites, with all headers, orders and ledger traffic. Each is one run, and its rows were compared with DuckDB's.

| Job | `no-slices` | Slices, `no-packing` | Slices | Times fewer | The copy, of its Parquet | Making the slices |
|---|---|---|---|---|---|---|
| Sensor rollup | 43.3 | 24.8 | 4.09 | **10.6** | 0.60 of 17.9 | 90.9 |
| The same (second seed) | 44.7 | not run | 4.12 | **10.8** | 0.58 of 17.7 | 93.3 |
| Mean and deviation | 27.0 | 11.0 | 2.68 | 10.1 | 1.00 of 8.3 | 35.2 |
| `lag` | 35.1 | 23.7 | 2.49 | 14.1 | 0.59 of 18.7 | 36.7 |
| Full join, many to many (second seed) | 30.8 | not run | 2.13 | 14.5 | 0.59 of 13.3 | 29.2 |
| The same, with both first slices begun at once | 29.8 | 18.5 | 6.17 | 4.8 | 2.50 of 13.4 | 27.4 |
| Distinct count and a maximum | not run | 14.9 | 3.40 | | 0.42 of 10.1 | 46.2 |

In the join's worse run, two slices ran before their family had homes, so they presumably went to different sites. The slicer runs those in turn.
The rollup's day took 2.2 times the bytes of `no-slices`, which asks before sending. Of its slices, only the first was large enough to ask.

## Processor time

Pack and unpack each read and merge all of the group's slices, so each costs more than the reduce. The first profile showed two things that need not be paid:

- DuckDB takes 150 ns to cast a stored `DECIMAL(38,0)` back to `HUGEINT`, and 20 ns to read it. Their lanes are the same, so packing does not cast (`kernel/own_parts.go`). The map of slices still does.
- A minimum or maximum of a `BLOB` sent its whole side through SQL. `lane.Blob` folds it in Go. That also lets such jobs ask before sending; that effect was not measured by itself.

With both, and the sorter's changes of the same day, the small rollup's pack went from 44 to 20 ms and its unpack from 43 to 28, beside a reduce of 15. They were not timed apart, and the machine was busy.
A part that is wider than the group is read with bounds on the key's first column. Its gain was not measured. We expected the sort of rows that were sorted already to matter, but it was 4% and its spills 10%.

It is not enough. On real processes the rollup's tasks took 6.4 s: map 1.35, combine 0.65, reduce 1.02, pack 1.83 and unpack 1.54. With `no-slices` they took 15.1 s, but half of
that was for asking. The `lag` job took 6.4 s against 4.4, and the join 7.3 against 3.8. With three crowded cores for all seven sites, the mean and the join ended sooner with `no-packing`
(4.6 s against 5.5, and 5.1 against 6.9). The router's test for a link that is too fast to pack for is the same with slices as without.

What is left, by its likely gain:

1. Store slices as mapped files. Each of the three readings of the Parquet would become a read of just the group's blocks.
2. Pack in the task that reduces, which has the part's rows in memory.
3. Code the reader's own piece quickly, since it never crosses a link. The router's estimates would have to allow for its size.

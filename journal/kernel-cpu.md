# The kernel's CPU time

**Conclusion.** Large splits take 0.77 of the CPU time that they took, and TPC-H 0.71. **All three targets are missed:** large splits are at 2.9 to 3.8 times
plain DuckDB against 1.3, TPC-H at 2.7 against 2, and its worst query at about 5 against 4. Workloads of long text gain nothing that can be told from noise.

**Problem.** A profile of 571efa79 showed DuckDB hashing every row of a map, Go then sorting it up to three times, and the tight codec running
on links that were idle. TPC-H's query 16 took 19 times DuckDB's CPU.

## Results

`bench/cpu.py`, in turns, on four cores of a virtual machine whose other 28 were busy. The same run varies by a fifth, and DuckDB's by more. Every answer was right.
*Before* is 2d1d2cd4. *After* has the kernel and planner of c5532c77, with that afternoon's other work; the fix for hot keys, below, came later.

| | CPU seconds, before | After | Over DuckDB, before | After |
|---|---|---|---|---|
| `large-splits --scale 0.33` | 54.8, 67.4, 67.3 | 45.7, 52.1, 47.6 | 4.0, 4.1, 4.6 | 3.8, 2.9, 2.9 |
| `tpch` | 66.5, 68.9, 74.5 | 45.3, 50.9, 52.0 | 3.2, 3.7, 3.5 | 2.6, 2.7, 2.7 |
| its worst query | | | 15, 15, 17 | 5.2, 5.0, 4.7 |

The first profile had three times these rows for large splits, and gave 3.2 there and 4.6 for TPC-H. So compare only within this table.
One job was slower in one turn: `last-seen`, 16.8 s against 13.9. It runs first, on unmeasured links, and packed from 22 to 57 of its 65 parts in other runs.

The six untuned exchanges ran once each at scale 0.3, beside another cluster. Seconds, before and after: `drift-one-way` 30.9 and 29.7, `drift-ring` 21.4 and **25.6**,
`drift-fading` 15.5 and **18.0**, `skew-star` 23.7 and 18.7, `skew-oceans` 19.0 and 17.5, `skew-uplinks` 20.3 and 19.4. Alone, the new code took 20.4 and 15.7 s for those two.
Their saved tasks were then replayed by both kernels at once. They differed by up to a fifth, and the sign changed from one replay to the next.
The maps, combines and reduces of `hosting-backlog` at scale 0.1 took 33.8 s before and 33.1 after.

## Each change

"Replay" is the saved tasks of one run, done again in one process. Most figures are single runs.

| Change | Gain |
|---|---|
| The sorter groups, in place of DuckDB, and may use half of the slot | Replay of large maps: 17.5 to 16.6 s. Clearing fresh pages took 2.7 s, which was most of the gain |
| Keys sorted as packed words; keys, gathers and folds with fewer branches | 16.6 to 14.5 s |
| Runs kept in as few bytes as their values need, and pages kept for the next task | 14.5 to 11.0 s, against 17.0 for the old kernel beside it. In the lab each child has one such map, and the three changes gave only 20 to 15 s |
| Longer strides through those runs | 13.6 to 10.6 s in one noisy replay. Windows of 32 and 64 thousand rows gained less |
| Short keys of any length sorted as words | Not timed alone. Profiles show 16 ns a row for words, and 56 for short text by its bytes |
| The codecs' loops, with the very same bytes | Replay of combines, reduces and packs: 20.0 to 19.3 s |
| Quick pieces behind fast links | The sensor rollup's combines 4.4 to 2.0 s, and its reduces 6.9 to 5.7, for 1.3 times the bytes. A join's pieces grew 2.6 times |
| A batch has eight rows for each broadcast row | Maps of query 3: 2.4 to 0.8 s. Query 5: 3.4 to 1.2 |
| A row is guessed to take at least a byte | Query 16: 4.7 to 1.2 s. Query 4 gets a filter: 2.7 to 2.1. With rows dealt at random (`-tpc 1`), TPC-H and TPC-DS send the same bytes |
| On fast links, only filters that spare processors | Query 9 maps 11.1 million rows in place of 15.4. Its 9.2 to 8.9 s is within the noise |
| The sampler ranks only the marks that a map's size calls for | Replay of six light queries: 4.4 to 4.0 s, together with the short keys |

### Who groups a map's rows

The planner writes a second Map, in which each row is its own partial result (`split/ungrouped.go`). It is one of the stage's guesses, so no stage's or recipe's name depends on it.
It names the Map that it stands for by hash, so whoever edits that Map loses the shortcut and cannot get wrong rows. The fingerprint is taken after folding, and so is the same either way.
A sum of floats that counts in a fingerprint stays with DuckDB, since it would depend on where the sorter spills.

I first chose the sorter at up to five rows a key, whatever the size. That made query 18's maps two fifths slower. `BenchmarkGrouping`, one key and one sum, in ns a row for DuckDB and the sorter:

| Rows a key | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| 500,000 rows, a number | 162, 168 | 117, 141 | 101, 136 | 68, 127 |
| 4 million, a number | 216, **169** | 165, **109** | 85, 99 | 79, 104 |
| 4 million, short text (before it was sorted as words) | 348, **302** | 282, 290 | 179, 225 | 142, 236 |

So the sorter groups only at up to three rows a key, and from two million values. If its first window folds to under half, the guess was wrong, and the task begins again with DuckDB.

### Memory

The runs lie outside Go's heap, and grow only into what the process has left of three quarters of its slot. With that much held, a hot key became dangerous:
the merge put every row of one key into one window. I saw that only after the change had landed. A window now leaves the rest of a key for the next.

## What did not pay, or was not built

- **Huge pages** made no difference by themselves, 14.5 against 14.1 s. A fresh page cost 1 to 2.4 ns a byte here, presumably because the host had taken it back. Using fewer pages is what helped.
- **Sorting once.** Rows are still sorted in a window and again in the merge. The two sorts are now about a tenth of a map.
- **Quick pieces that happen to stay at their site.** A band is combined before its groups are placed, so nobody knows which will stay, and a wrong guess buys CPU with bytes.
  Only a lone site, or one whose slowest link could carry all that its slots make, codes quickly.
- **Preparing a statement once.** That is 2 ms of a light task's 13, and a map binds to its own files. A larger cache in malloc gained nothing.
- **Dropping the filter rounds.** They were not why queries 3 and 5 were slow: each of 33 tasks built the same hash table. Most filters save CPU too.
- **A typed shuffle** was not built. No function is now over 8% of a kind of task, so it would have to replace nearly all of them.

## What is left

Of about 48 s for large splits, the node processes take 11. They alone are over half of the target's 20 s, mostly in system calls and in waking threads.
Maps take about 15, reduces 9, combines 4.5, and packing on links that are not yet measured 3. The sensor rollup has 152 groups of 32,000 rows, and fast links need far fewer.
In TPC-H the nodes take 11 of 49 s. Most maps read one split, and larger batches would cut both shares, but would end the sharing of maps between jobs.
Query 9 still begins a filter and a broadcast that its next plan drops.

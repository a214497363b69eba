# Windows with few partitions

**Conclusion.** The planner cuts such a window's order into ranges, computes each range alone, and then corrects the result. No task, message or record changed.

## The problem

Each partition was one task. With three partitions or none, a window took 4 to 6 times as long as with many, and at full size it could not end.

## Options

| Option | Why not, or why |
|---|---|
| Give a lone reducer all of its node's threads | It gains one node's cores at most. Not built. |
| Repeat rows at the edges of the stage's own groups | Groups are cut after the map, so a map cannot know the edges. |
| Broadcast each range's totals and edge rows first, as [merged-shapes.md](merged-shapes.md) guessed | It scans the input a third time. Peers would need one order in two stages, so the sort would need every argument as a key. Not built. |
| **Compute the ranges, and correct afterwards** | The stage's output is written and read once more, at its own site. |

The bounds come from the keys with the least hashes, so a stage that is run again gives the same ones. They are cut on the partition and the order together, and peers are never parted.
So an order with very few values is not cut much. The sample is of distinct keys, and ranges may be uneven; there are about four for each million rows, and groups are made from them by size.

Each row keeps its place in its range. A running function gets the last values of the earlier ranges from a small broadcast. For a sliding one, the rows within reach of an edge are
sent with their neighbours to one more small stage, which computes them again in the order of those places.

## Measurements

`bench/cliffs/shapes.py 15`, single runs on three cores of a busy machine, against ff81111f. Answers were checked.

| | Before: s, CPU s, MB | After |
|---|---|---|
| Many partitions | 5.0, 12, 42 | 4.7, 12, 42 |
| Three partitions, `lag` of a string | 30.2, 85, 35 | 11.1, 30, 76 |
| None, a sliding average | 21.7, 28, 42 | 6.3, 16, 14 |

The 76 MB are not traced. These links have 2 Gbps. In the planner's own harness such a query sends 329,214 bytes in ranges, and 327,251 without, so the plan is not the cause.

## A wrong guess

`create_sort_key` does not always give a BLOB. For a key of up to eight bytes it gives a BIGINT, which the first test's columns were too wide to show. An older test found it.

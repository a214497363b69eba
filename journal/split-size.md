# How large a split is

**Conclusion.** Splits stay at half a million rows, about 8 MB, until one day of a load would have more than 512 of them at its site, or more than
one for each slot. From there their size grows and not their number, up to 256 MB. The reference night then has 58,396 splits in place of 1.75 million.
A load of under 4 GB is cut as it was, which covers the benchmark scenarios at scales 1 and 2. Row groups stay at 63,488 rows.

**Problem.** Every count of the ninetieth night (files on a node, entries in a list, a lead's memory, repairs) is the number of splits times
something. At full size a map task already read 32 splits, 16 million rows, which lay on many nodes, so it fetched 93% of its input.

## Options

The counts are for the reference night: five tables, seven sites, 8,000 slots. Only the chosen row was run (`TestSplitsGrowWithTheLoad...`, `b8d15e7`);
the others are arithmetic.

| Rule | Splits | Against it |
|---|---|---|
| Always 8 MB | 1.75 million | the problem |
| Always 256 MB | 55,000 | a table of 200 MB would be one task |
| Two for each slot | over 80,000 | five tables each want 16,000 |
| **One for each slot, and at least 512** | **58,396** | one job alone has a single wave of tasks, so its slowest sets the time |

The floor of 512 is for small sites: with 8 slots, "one for each slot" would make splits of 256 MB from a load of 2 GB. The size goes by each top-level
partition and not by the whole load, so that a job on one day of a ninety-day backfill still has work for every slot.

## Does a map of a large split fit a small node?

Yes: it decodes a row group at a time, so it needs what a map of the same rows in small splits does. `go test ./internal/kernel -run '^$' -bench SplitSize`
maps 16 million rows with 256 MB for the slot (three runs each, on four cores of a busy machine, so the times are rough):

| Filter | 32 splits | 1 split |
|---|---|---|
| none | 3.2 CPU s, 284 MB at most | 3.8 s, 284 MB |
| a thirty-second of the time range | 0.13 s, 208 MB | 0.10 s, 195 MB |

## What it costs, and what the next redesign should know

The first two points have since been dealt with ([locality.md](locality.md)).

- The table leaves out fetching and checking. A map still fetches and hashes a whole split, so a filter that needs one row group of a large split now moves
  256 MB where it moved 8. Running the map where its split lies, with checks by row group, is what removes that.
- That is why the limit is 256 MB: at the benchmark's 16 bytes a row it is the 16 million rows that the lead allows a task (`mostBatchRows`). So one task can be one split,
  on one of its three holders. Today the lead still puts two in a task if the first falls just short of its share of rows.
- DuckDB cuts files by bytes or by row groups, not both. Small splits go by rows and large ones by bytes; a large one with over 32 million rows is written
  again by rows. By rows first, every wide table would have been converted twice.
- The size is chosen from the files' sizes before any is converted, so it is a guess (text counts a fifth). At most 200 files make one split.
- A night that arrives as a hundred loads has a hundred times as many splits, up to the old number. Nothing merges them later.

# No cliffs in the planner

**Conclusion.** Three things that worked in every small run failed or jumped in cost at size, and each is now bounded by bytes.
A semi-join filter is a Bloom filter that tasks map into memory, and it gets coarser in place of being given up. Past the old limit, two real joins took
57 CPU seconds and wrote 2,360 MB; past the new one they take 21 and write 96. A key is hot at 1 GiB as well as at 5%. And a quantile is found by a sort
that can spill. A test now plans the night's jobs at every size up to the full one. [fixed-sizes.md](fixed-sizes.md) goes through all the other constants.

All real runs are single ones, on four cores of a busy machine.

## The filter

**Problem.** For ten times the data, `large-disputed-trail` took 48 times the CPU, and `large-card-in-two-places` 32 times. Both have one cause. With the rows of
scale 1 and the plans of scales 14 and 140 (`go test ./internal/plan -run Scenario -scenario DIR -times N`, at `f7d5e9f`), the first took 10.3 and 74.9 CPU
seconds, and the second 3.7 and 14.7. Every map task put the filter's hashes into a hash table of its own, so the filter was limited to 8 million keys. Beyond
that the whole large input was sorted within its site, only to drop most of it. Below the limit the cost was already the number of tasks times the number of keys.

| Option | | |
|---|---|---|
| Raise the limit | not built | It keeps the product of tasks and keys |
| A bitmap as a BLOB, tested in SQL | not built | Each task copies it. In 128 MB, the full night's billion keys would get one bit each |
| Send the sorted hashes as before, and let each node decode them into a filter | not built | The fewest bytes on the links, but it needs a cache with a life of its own. Sized by each node's memory, it would make reruns differ |
| **Each reduce writes its part of a Bloom filter, and maps read the files in place** | `08f1b03` | Nothing is decoded, and a node's tasks share one copy in the page cache |

A part is sized when it is built, from the density of its own hashes. The plan cannot do that: it guesses that half of all payments are disputed, and one in a
hundred is. A key gets the bits that pay for themselves on the links, between 4 and 18, and no more than keeps the whole within 1 GiB. Only beyond 2 billion counted
keys is the filter read by ranges as before. The full night has one billion, which get 8.5 bits each.

| Bits for each key | 18 | 8 | 4 |
|---|---|---|---|
| Rows that pass wrongly (`TestAFilterGetsCoarserToFit`) | 0.05% | 2.4% | 14.7% |

The cliff was reproduced on real processes by shrinking the limits: the two jobs of `bench/make.py joins --seed 12 --scale 0.3 --speed 4`, whose filters have about
36,000 keys. The old limit was set to half of that, as at scale 140. The new one was set to 8 bits a key, as at scale 8,400. Every row was right.

| | CPU seconds | of them in scans | Written, MB | On the links, MB | Makespan, s |
|---|---|---|---|---|---|
| Before (`5fc85d2`), within the limit | 15.0 | 7.2 | 52 | 51 | 8.4 |
| Before, past it | 57.2 | | 2,360 | 213 | 26.1 |
| After, within the limit | 16.5 | 5.5 | 60 | 56 | 7.4 |
| After, past it | 21.1 | 5.5 | 96 | 58 | 9.9 |

Most of the links' bytes are probes. A Bloom filter is about a quarter larger than the coded hashes were, which the third row shows.

**What it still costs.** Rule 3 has each task's node verify the whole filter after the task, at about 0.15 s a GB. A test of a large filter is a cache miss,
which these runs are too small to show. Neither has been measured at size, and nor has the spreading of 1 GiB to 400 nodes.

## Hot keys

**Problem.** A key had to have 5% of its side, which at full size is 95 GB in one task. Lowering the threshold would not have been enough. All nodes draw the same lot
for a key, and a lead keeps as few as 32 marks of a batch, so a key with a thousandth of the rows is in the sample about one time in thirty.

**Changed** (`6fea525`, `b0e3786`). Beside its sample, a file reports its 16 commonest keys. They stand for no bytes, so cuts and overlaps are estimated as before. A key of 1 GiB
is hot: a join keeps its rows at home, and its distinct values and quantiles are spread. The first batches show it, as they do a key of 5%.

Two other choices looked at hot keys: reusing a shuffle by a part of its key, and the partitioned broadcast. Their alternative is to shuffle all rows again, which
for one gigabyte in two terabytes would have been a new cliff. So they need 1% of the side as well. These two figures are by arithmetic; no run was large enough to try them.

## Quantiles

**Problem.** DuckDB holds a group's values in memory, and bracketing did not help: for any quantile but the median, the reducer expanded the counts into rows again.
With 64 MB for DuckDB and 12 million values of one key, `median` fails in half a second. `count(DISTINCT)`, `mode` and windows all spill, and take 2 to 7 s.

**Chosen** (`2b50e54`): the rule `quantile-by-sorting`, which numbers the values by a window and keeps the one or two at the rank. More rounds of bracketing were not built:
each is another pass over the input, and they would help only keys that are known to be hot.

The hard part was to interpolate exactly as DuckDB does.

| Way | Of 10,000 groups, equal to `quantile_cont` |
|---|---|
| The formula, written in SQL | 9,683 for integers, 9,983 for decimals |
| DuckDB's window function `fill`, at the same fraction | all, for every finite number; half, for timestamps |

So `fill` does it, and a `quantile_cont` of times is left in memory. **My wrong guess** was that sorting needs no memory at all: with 64 MB, DuckDB cannot sort values of 512
bytes, though it can those of 64. [docs/sql.md](../docs/planner.md#what-goes-through-one-reducer) lists what must still fit.

## The test

`TestNoJobHasACliffUpToFullSize` runs the night's large and medium jobs on the same few rows, and tells the planner that they are scale 1, 14, 140, 1,400 and 8,400. It adds up
the rows that the plans scan, shuffle and put into each task's hash tables, and fails if ten times the data costs more than twelve times that work. With filters limited to 8 million keys
again, it fails for just those two jobs, by factors of 3.8 and 6.2. It judges plans, not the kernel: [the 1 TB night](terabyte-night.md#ten-times-the-data) shows the rest.

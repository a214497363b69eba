# Reading a table's copy by key

## The problem

A slice's recipe hashes the job's own Map, so a new or edited job gains nothing. [A copy](copies-making.md) holds the table's rows instead. A prototype found the copy by the key's name,
with a list that every node read from its environment, and knew nothing of changed columns, broadcasts or the planner's costs.

## The decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which column is the key? | The planner traces each term through renames, unions and inner joins with a broadcast (`split/origins.go`, `Stage.KeyColumns`). It is outside the stage's ID, so no stage or recipe changed | By name: `parcel + 1 AS parcel` matches, and a renamed key does not |
| How does a node know the parts' columns? | The feed names them for each slice (`SliceRead.Stored`), and the kernel renames them under the view `input` | Wrapping the Map's SQL, as the prototype did. The Map then loses its ungrouped form, and a side can read only one layout |
| What about columns that change? | A slice is judged by the table's columns at the earlier of its own pin and the job's. A column that came later is NULL, and one that widened later is cast. One that the copy lacked or would have narrowed makes the slice unfit | Trusting the series' columns. A slice that began just after a widening would hold values cut to the old type |
| Own slices or a copy? | One kind for a whole stage, by the bytes left to send. A tie goes to the slices, which are already aggregated | Both at once. Their homes differ, so one of them would move |
| Attached, Iceberg and Delta tables? | No exception. A listing retires a unit when one of its files changes, gains deletes or has another schema | |

The rule for slices is unchanged, but a slice of a copy needs no recipe and meets no terms. The second copy's base is the side's Map over the parts that both sites hold, with its broadcasts.

The planner puts a copied column first in the key, and costs a join, a Bloom filter, a threshold and late columns by the rows that are not copied. No copy counts as more than 98%, or a join with 50 rows would be shuffled.
Those choices are greedy, and a shuffle by one key loses the copy by another. So a job's first plan also tries broadcasts, and takes them if they leave under 70% as much to send.

## What it gained

`go test ./internal/run/driver -run TestSurveyCopies -survey-copies tpch -survey-placement P` runs TPC-H at scale 0.3 on four sites with links of 16 Mbps. `lineitem` and `orders` have two keys each, and `partsupp` one.
The figures are of its second pass, with a 24th of those tables not copied and every answer checked. Each row is one run on a fresh cluster, on crowded cores.

| Placement | MB on links | CPU seconds in tasks |
|---|---|---|
| `no-slices` | 12.7 | 8.3 |
| `no-copied-joins,no-key-order`: copies are read, but the planner ignores them | 7.5 | 11.4 |
| The default | 6.1 | 14.0 |

- Reading gives most of the gain. The planner's share is nearly all from Q9, which went from 2.1 MB to 0.7. In the first pass, with every row copied, it gained nothing: 6.6 MB against 6.2, and 11.0 when cold.
- **Copies cost task time here, 1.4 to 1.7 times cold's.** My guess is that shuffles replace filters and broadcasts, so more rows are sorted. The planner weighs only bytes.
- Q8 sends more with copies, 1.5 MB against 1.1. I did not find out why.
- **TPC-DS at scale 0.5 sent a third less, where the aim was 60%:** 25.7 MB against 38.4, with 72 and 67 CPU seconds. That is the first pass, in which every row is copied, copies do not share their homes yet,
  and no answer is checked. The second pass ran out of time at Q57, with the answers before it right. Most queries send under a megabyte at this scale. Q72 rose from 2.3 MB to 4.0.
- A test holds the second copy of a window, and of a rollup behind a broadcast, to 12% of the output, when a fortieth of the rows are new.

## How it is checked

- `plan`: random queries over random copies, whose keys are NULL, repeated, hot, floats and text, against DuckDB.
- `driver`: seeded jobs on real processes, after a late load, a replacement, and an added, a widened and a dropped column, and in another time zone.
- `sim`: `TestCopies` has copies meet the faults of `TestSlices`, with a random router, and four planted bugs are caught. A lost home is covered there, and on real processes only for slices, which share the code.

## Wrong guesses, and what is left

- My first comparison ran all placements on one cluster. Each pass looked better than the last, since sites remember small maps and broadcasts.
- Parts are not pruned by a filter on the key. A slice whose units the filter skips is not read, and DuckDB skips row groups.
- A key that is sorted descending, or is a function of the copied column such as `date_trunc`, reads no copy.
- The rows of a last stage are mapped three times: by the reader, the pack and the unpack.

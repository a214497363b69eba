# Summing first, so that ordinary rollups get slices

## The problem

Of thirteen forms of one weekly rollup, seven got no slices in six nights, and `explain` printed no line about that. They joined a table of 50 rows or a calendar,
used the night's date in an aggregate, or filtered on a device's clock or on milliseconds. A recipe hashes the side's whole Map. A broadcast or a date in that Map
either has no recipe or has a new one every night, and one row from 1970 keeps a whole load from meeting a range of times.

## The options

| Option | Why not, or why |
|---|---|
| Put the small table's content hash in the recipe | Not built. A slice's job would have to pin and gather a second table, and it has one stage and one table today. One changed row of the small table would also discard a whole window's slices. It does nothing for dates |
| Send the rows unaggregated, and do all else at the reducer | Not built. That is a copy with fewer columns, and a copy needs an administrator's word |
| **Sum by the columns that the later steps read** | Built, in `plan/rewrite/sums_first.go`. One rule serves joins, dates and clocks. The ledger, the slicer and the kernel are unchanged |

`sum(kg) FILTER (day = $day)` by `k` and `region` becomes `sum(kg)` by `k`, `depot` and `day`. The join and the filter then run on those sums, in the same stage's reducer.
A condition has one value for all the rows of such a sum, so it chooses between whole states. That serves a `CASE` too. `ts >= $day` becomes a condition on `ts::DATE`.
An integer counts as a time if it is compared with `epoch` of something, or with a whole quarter of an hour in this century. That only widens which terms a recipe may leave out, and each unit must still meet them.

The sums have more keys than the job needs, so a cold run can only lose. The plan is therefore taken only where slices gain, as the plans without a Bloom filter are.

**Errors.** `sum(kg * 2)` may overflow on a row that the join would have dropped. So such an argument is computed under `try`, and each sum keeps the operands of one row that failed.
If that sum gets through the join, the expression runs on them again and raises DuckDB's own error.

## What it gained

Three sites on loopback loaded 36,000 rows a day, and each job read seven days. The figures are the job's own bytes on links, on the first night on which all six read slices. Every answer was compared with DuckDB's.
The output is as large as the input, and on loopback its second copy is not packed, so about 4 MB is the floor here.

| Job | MB | Needs |
|---|---|---|
| Any of them, cold | 6.9 to 8.0 | |
| The plain rollup, which always had slices | 4.7 | |
| `FILTER (day = $day)` | 4.5 | `no-full-sums` |
| A join to 50 rows | 4.5 | `no-full-sums` |
| A join to a calendar | 4.2 | `no-full-sums` |
| A range of a clock that is wrong in one row of 4,000 | 4.4 | `no-time-filters` |
| A range of milliseconds | 4.5 | The rule for integers |

Task time was not measured. The rewriting was checked against DuckDB on 2,160 random aggregates with joins and dates, and on TPC-H and TPC-DS with both savings forgone.

## Wrong guesses

- **Small jobs never took the plan that their slices were made for.** The slicer learned from a plainer plan, but a job that looked small skipped that search. It now searches if one of its tables has a series.
- **The guesses cannot choose the plan for wrong clocks.** A column that runs from 1970 makes any week look like a thousandth of the table, so the usual plan seemed to send nothing.
  Scaling the other plan's guess alike made it too small for a series. The two send about the same rows, so that plan is now taken whenever it has slices and the usual one has none.
- The slicer assumed that nine tenths of any side could be sliced. It now asks how much lies in loads that meet the recipe's terms.

## What is left

`date_diff('day', ts, $day)`, filters within a day or on a `TIMESTAMPTZ` outside UTC, `DISTINCT` aggregates, and arguments that read the small table still get no slices. Nor does a window or a large join behind a broadcast. Copies serve all of those.
A stage whose reducer reads a broadcast packs its second copy against its sums, and not against their joined result.

# M2801: Two readers of one `WITH` entry see different rows if it has an `ASOF JOIN` with ties

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by looking for rows that a plan computes twice.

## How it showed

A `WITH` entry prices orders by `ASOF JOIN` with a small table of rates, which has several rates for one currency and minute. One reader takes all of the entry, and another only `currency = 3`.
The two give the same orders different rates. So the filtered rows `EXCEPT` all rows leaves thousands, and the sum over the filtered rows differs from the same sum with `FILTER`, by 848,045 in one run.
DuckDB gives 0 for both, as any way of breaking the ties would. It takes no fault, and shows every time, with or without `MATERIALIZED`. Without ties the answer is right.

## The promise

1, 1a and 3. Ties may be broken otherwise than in DuckDB, but the result must be one possible answer. docs/planner.md says of `WITH`: "An entry that is read twice is computed once, unless it is only a scan".

## The cause

`splitter.reuse` (internal/plan/split/split.go) stores an entry only if its flow is an open stage, or has over `maxBranches` branches. A broadcast or inline join leaves a stored flow, so its SQL is copied into each reader's map.
That is sound only if the SQL has one answer, and an `ASOF JOIN` with ties has many. DuckDB moves each reader's filter below the join, sorts another set of rates, and so picks other rows.

By reading, every other plan that reads a stored flow twice rests on the same assumption: `materializeLate` (which would drop a match whose two scans differ), aggregates `OVER ()`, the bundles of a `GROUP BY`,
`clamp`, and the keys of a semi-join filter.

## The fix

An `ASOF JOIN` never runs in a map. Beside a broadcast it runs in a stage that keeps the rows where they lie, so every reader gets that stage's stored output (`join.beside`). Marking only the flows that are read twice would have needed a check in each of six rules.

## What it cost

The large input of such a join is written once more at its own site.

## The test

`check/bugs/M2801_with_entry_has_two_sets_of_rows.py`, which shows the bug without the fix.

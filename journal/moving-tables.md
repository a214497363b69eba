# Moving SQL tables to their copies' homes

**Conclusion.** The `MERGE` of `warehouse` sent its whole table each night because that table lay at other sites than its changes did. A compaction now moves it once, by day.
The last two steps of the night's chain then send 1.8 MB where they sent 5.6, and the small form's night took 34 s where it took 52.

## The problem

With deletion vectors the `MERGE` still sent 8 to 13 MB in the full form, and the mart after it 7 to 10. A filter of its keys had been tried before. The tasks' logs showed three other causes.

1. `dim_parcels` was written on a cold night, before `scans` had a copy. Its homes were those of that one job. `fct_journeys` lies at the copy's homes, so one of the two had to cross, every night.
   The same held for yesterday's partition of `fct_shipments`, and for the older days of `fct_card_days`. A row that nothing updates would have stayed astray for ever.
2. The second copy was not packed. The router chooses that hop when it commits a group, by the plan's guess of the part's size, and the guess for a `MERGE` was under the threshold. Nothing looked again.
3. After the first maps, the planner saw that one side was empty, added a Bloom filter, and mapped all four sides again. That took 1.9 s and spared no byte, since the filtered rows were at home.

## Options

| Option | Why, or why not |
|---|---|
| Send the changes to the table's rows | Each change then crosses twice, after the last log. Here the changes are as large as the table. It is what happens anyway when they are few |
| A copy by key of each SQL table | It doubles the disk, and every deletion vector would have to be applied to the copy too |
| Move the table to where the join's other side lay | A cold night's other side has homes of its own, so it would gain only on the second warm night |
| **Move it to the homes of the copy that its key comes from** | Chosen. It is a compaction, so it has that job's rules for races, doubts and backups, and the router's rules for a slice's homes |

Which column, and how far back, comes from what named jobs and statements have shuffled (`waves/derived.go`). One analyst's query of ten years therefore moves nothing.

- **When.** A cluster that has queries all day is never idle. The copy already knows when the night is over, so a move waits only until the copy has begun a slice since the rows were written.
- **No row goes twice.** What a move has written is not moved to that family again, even if a home was dark. A move that does not finish waits ten minutes, and then twice as long each time.
- A table that is replaced every night would be moved every day in vain, so such a table must first outlive a day.
- A large move may give homes to keys that have none. It is not allowed to choose the family's homes afresh, as a slice that has outgrown them does.
- Copies no longer yield to compactions, which they took for users' jobs.

## Fewer rows go astray

A run on 30 machines had only about a third of its copies, since one site ran out of room. That was under the 60% at which a staging job follows its copy, so `stg_scans` stayed where it lay,
and `fct_journeys` shuffled it: 10.7 and 5.6 GB. The 60% counted only the staging job's own bytes. But a copy exists because later jobs shuffle by its key, so a quarter is now enough.
In the same run `fct_shipments` was divided by `customer`, and its readers join by `shipment`. Of two copies that have about as much, the earlier column now wins, so the choice no longer turns on which copy is an hour ahead. Neither change has been timed.

## What it gained

Seed 5101 of `bench/warehouse.py --form small --scale 0.4 --links-s 14 --lift 4 --hour-s 14 --earlier 1 --mode copies`, changed to one node a site and no faults, on five shared cores.
These are single runs, with every answer right. The four changes ran together, and each job shows which one acted.

| MB of pieces; of second copies | Before | After | By |
|---|---|---|---|
| The `MERGE`'s pieces | 1.04 | 0.00 | The move |
| Its second copy | 2.63 | 1.71 | Choosing the hop again once the part's size is known (`missesTwin`) |
| Its maps, s | 2.2 | 0.2 | No filter for rows that are mapped and at home (`isMappedAtHome`) |
| `mart_undelivered` | 1.91; 0 | 0.05; 0 | The move |
| `mart_card_habits` | 0.53; 0.32 | 0.01; 0.01 | The move |
| From the end of `fct_journeys` to that of the chain, s | 18.4 | 7.4 | |
| The night: s; MB on all links | 52.0; 40.4 | 34.2; 30.4 | |
| The day, MB | 274 | 278 | |

[The full form](warehouse-where-the-time-goes.md#with-tables-at-their-copies-homes-and-cheaper-packing) took 24, 24 and 30 s where it took 33, 39 and 50, with other changes too.
A table that is written by one key and read by another is moved every day, for its later readers.

The test of a move failed in three of six runs before it was landed. A late refactoring had left the move without a placement rule, so it ignored the homes, and three sites often hid that by chance.

The fourth change has a group reduced where the job makes the most of its parts, and not where the parts are largest, since a job may read few of their columns. It did not act here.

## A filter's size

The same logs had `stg_payments` guessed at 0.2 MB, where it has 8. A bound such as `$day::DATE + 1` or `- INTERVAL 7 DAY` counted as a condition of which nothing is known.
Such jobs looked small, and `card_jumps` got one reducer and no copy. The planner now works those bounds out (`rel/dates.go`), and `card_jumps` sends under 0.5 MB in the full form. That gain was not measured by itself.

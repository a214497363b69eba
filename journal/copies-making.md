# Making copies by key

## The problem

Slices hold one job's shuffle, so a new or edited job gains nothing from them. A prototype that copied tables' rows by key cut a night of `short-days` from 139 MB to 19, where slices left 47.
But its keys were chosen by hand, and it knew the benchmark's partitions and its last hour. This entry is about deciding all of that from what a cluster shows.

## What it gained

These are runs of `bench/warehouse.py --form small`, on four cores that were shared with other work. Every answer was right. The cores bound, so the seconds say nothing and are left out.
Each is one run of one seed.

| Seed 23, the third night, 15% new work | MB at night | Of that, jobs' own files | MB by day | MB in all |
|---|---|---|---|---|
| Cold, with `--slices off` | 78.4 | 42.3 | 19.3 | 97.7 |
| Slices, the default | 60.5 | 28.5 | 39.2 | 99.6 |
| `--copies auto` | 37.5 | 16.0 | 89.6 | 127.0 |

The rest of a night's bytes are the ledger, orders, filler and slices that were still running. At this size they are over half.
After the first night it chose `readings` by `sensor`, `scans` and `shipments` by `shipment`, and `payments` by `card`. After the second it added `stock` by `sku`. It made no copy by `gateway`.
The last day includes copying the earlier dates of a week's window, which a later day would not. A slice sent 1.0 to 1.7 times its input, and up to 2.5 times if it was small.
The changes below were not measured one by one.

## When rows are sent

| Option | Outcome |
|---|---|
| The halving waves of slices | They exist because a key crosses again with each wave. A copy sends a row once however it is cut, so waiting only leaves more for the night |
| A slice for each load | Seven sites and a load a minute would make 10,000 slices a day, each with a part for every range |
| Three to six hours a slice, as the prototype had | One replaced hour cost six, and it needs partitions by the hour |
| **A 64th of a day's bytes, once the other sites' loads have come** | Chosen. In the package's simulation, hourly loads make 24 slices a day and loads every six minutes at most 70. The next load never finds over a 32nd of a day uncopied |

Nothing marks a day's last load. So a copy yields to running jobs, until the next loads show that the cluster is simply busy.
The first version remembered a busy spell for a minute without looking. A query at noon then made the night look like its continuation, and slices began beside the night.

The first version also copied the day that the night had just read, when the jobs read only one day. That was 25 MB of rows, as much as the day's own loads of those tables (seed 11, one earlier night).
Now the window's oldest date waits for the next load, which shows whether the window has moved on.

## Choosing keys

Each table's record has the bytes shuffled by each set of key columns, and the bytes loaded. Both fade alike, so their ratio needs no clock, and suits a table that never changes too.
The second key counts only the shuffles that the first does not serve. A shuffle of a job's output is credited, by lineage, to the table that its key comes from. Otherwise a table that is read only through a staging table would never be copied.

Wrong guesses:

- **The observed size of a side.** A lone rollup is never observed, since the planner has nothing to reconsider. Its guess was far too small, and `readings`, the largest table, got no copy. The count now comes from what the sites held.
- **Any column of a key will do.** For `GROUP BY sku, depot` it chose `depot`. Near ties now go to the column with more values.
- **Links bind below 4 MiB/s a slot,** which is about what a slot maps and reduces. But an exchange gets only about a third of the sum of all links. A test on links of 16 Mbps sat on that threshold, and once chose nothing, most likely for that reason. It is now 12 MiB/s.

## Families

Equal names alone would leave `o_orderkey` and `l_orderkey` apart, and would put every `id` together. One family for each type would put a key with a narrow range into a single range of a wide one.
So names are the first guess, and observed joins correct it. The smaller copy is then sent again, one slice at a time, which is also how a lost home is repaired.

Keys that grow get new ranges with every slice. With the 64 ranges of a recipe's family, a key would lose its homes after three hours. A copy's family keeps 400, and each later slice adds one for each site.
Two slices at once would each choose their own, so a family's slices take turns until four in a row have changed nothing. Neither rule has been measured on real processes.

## Attached tables

A listing is evidence: jobs wait for a file that one has shown and that has since gone. Plain listings by day would so have held up any pipeline that writes small files and compacts them before its night.
A listing that only adds files could double the rows of one that was moved. So a listing ahead is whole, but its new files do not count as seen until a job's listing has shown them.
If any other file has changed, apart from the oldest dates, it records nothing.

## Not done

- A lost home's slices are made again from their loads, which sends each row twice, where copying the twin's parts would send two sevenths once.

[Work ahead](work-ahead.md) has what changed later in yielding, listing and the rules for slices.

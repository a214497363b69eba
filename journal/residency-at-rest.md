# Residency for what is stored and served

## The problem

A review found that `CREATE TABLE stg AS FROM customers`, run at Hamburg, put every customer on Osaka's disks. A load alone put real
emails in every site's ledger, as bounds. A failed cast showed a Hamburg value in `braid status` at Osaka. Downloads asked nobody.
[What a running job sends](residency-placement.md) is the other half.

## Where the rule lives

| Option | Verdict |
|---|---|
| In the table's head, as the review proposed | Not built. A lookup for an output would read every source table, and a keeper would follow all tables |
| A set of sites stored with each output | Not built. A later declaration would have to rewrite every output, and would race with jobs that publish |
| **One record with all rules, looked up through lineage** | One local read and one guard. A rule reaches old outputs, and outlives its table |

The pin stores the regions of its inputs, so drivers and sites need no lookup. The publishing write fails a job if a rule has become stricter since.
A release empties the output's record of source columns, so nothing that reads it needs a case for releases.
Jobs that were stored without a lineage get one when a rule is declared. If an input's record has expired by then, every rule applies.

## What can hold a value

I went through the list of stored keys, the API, and the messages from leads to drivers.

| Place | What is done |
|---|---|
| A load's bounds and sketch, and those of expired months | Left out of the ledger. Counts stay. The site's own lists keep the bounds, so splits are still skipped |
| Lists of splits | `braid loads --lost` fetched them to whichever node was asked. A site outside now refuses to |
| Partitions' names | Refused at the beginning and the commit of a load. A loader's notice comes before both and has paths, so those are cut |
| Iceberg's `born_day=` and `home.street=`, and escaped names | My first check missed these, since it compared the name as it stood |
| A column that is renamed in a lake | My first version freed it. The listing's write now adds the new name to the rule, by the field's ID |
| Errors of tasks, of pruning, and of listings | Replaced on the node, whose log keeps the text. Taking just the value out is not possible: `error(email)` and programs may print anything |
| Parts | One check in `ReadPart` and `SelectPart` covers `get`, `sql`, Postgres and Flight |
| Repairs and heirs | They choose within the region, and check again just before they send |
| A small job that begins beside its write | The write guards the rules, but too late. So a lead compares the job's regions with its own voter's rules before it maps |
| Hashes of up to nine whole rows of each source file | **Left, and named as a limit.** Without them a corrected file would be loaded twice. A key for the region would need a secret that the ledger does not have |
| Names and types of columns | Left. The planner needs them at every site |

Leaving bounds out had one effect that I did not expect. The check that a `BIGINT` can become a `DOUBLE` takes a missing bound for an empty column.
It would have rounded ids, so withheld bounds are marked, and such a widening is refused.

## The test

`internal/lab/residency` runs five sites, of which two are outside. Emails begin with a mark, and account numbers share their first six bytes.

A search of the disks after each job would miss scratch files, so inotify has the test open each file as it appears, and read it later. That can lose a race.
In one run of 1,089 files it missed one name in a job's folder. Names that it missed under `tmp` were not told apart from files that were renamed and then caught.
It decodes pieces, Parquet and zstd frames, and looks for the marks also as sort keys, in hexadecimal and in base 64. DuckDB's spills are encrypted, so it cannot read those.
Messages that are never stored would not show on a disk, so as root it also searches the outside nodes' memory. It does not see the links themselves, which the simulator does.

I took each of these guards out in turn. The test found a mark every time.

| Guard taken out | Where a mark was found |
|---|---|
| Withholding bounds | The ledger's log and database, and memory |
| Cutting a notice's paths | The same |
| Withholding tasks' errors | Replies, the ledger and a node's log |
| Withholding a listing's error | Replies, the ledger, a node's log and memory |
| The check in `ReadPart` | Replies |
| The check before fetching a list of splits | Only in memory |
| The regions of stages | Scratch pieces, the ledger, and `explain --json` |
| Both checks of repairs, with outside sites preferred | Parts, and memory |

The test itself ends the rule at last, and demands a mark in a piece, a part, the ledger, a log, a reply and memory.
Windows that are cut into ranges need over 4 million rows. I ran three of those once, with no mark found, and left them out of the suite.

## What it costs

Two equal tables of 450,000 rows lay at three of five sites, on links of 20 Mbps and 40 ms, with three cores for all. One had a rule.
Each query ran nine times on each, in turns. The times are the median and the range, in ms.

| Query | With the rule | Without |
|---|---|---|
| Counts by a key of 7 values | 249 (236 to 393) | 247 (237 to 301) |
| Sums by a key of 100,000 values, filtered by a restricted column | 698 (633 to 1,159) | 722 (671 to 924) |
| Distinct emails, which must be reduced in the region | 1,261 (1,028 to 1,477) | 1,059 (923 to 2,595) |

## An independent try

A model that had not written the code spent a quarter of an hour on this and on [grants](grants.md), with four sites of which two were outside. It read the code for holes, and tried each with the documented commands.
It got values out once, through two waiting jobs ([M1980](bugs/M1980.md)). These held:

- 49 queries with lateral joins, lambdas, renamed columns, windows and errors that quote values.
- Statements that put restricted values into open tables and their partition columns, with renames, drops, macros and reads by a job's id.
- Seven failed loads, a struct and a column of NULLs that changed type under a waiting job, and a late declaration over SQL tables, slices and a waiting job.
- Windows by ranges, in `TestMarkedValuesInWindowsByRanges`. The rule's own example has no text, and so had no marks.

It searched replies, and the outside sites' files as they were afterwards. It did not watch scratch files or memory, and it played no faults and no compaction.

# The core: slices, the short way, direct reads, debts and provisional pins

All of this ran at 0e9a68e2, on real processes that shared four cores. No time was judged.

## Finds

| Id | What happens |
|---|---|
| M2200 | A query for the missing site's rows of a partial SQL table is not marked as partial. |
| M2201 | A partial statement that writes no rows leaves its table short and unmarked. |
| M2202 | A load that fails while a job waits for a dark site does not hold that job. |
| M2203 | Files that a node fails to delete once stay until it restarts. |
| M2204 | A killed child fails a Postgres query with the code for bad SQL. |
| M2205 | A job that has gone back to waiting never asks its sites again, and misses a failed load. |
| M2206 | `braid jobs --stale` omits a statement that was compacted, or that wrote no rows. |
| M2207 | Postgres clients are not warned that an output's input has been replaced. |

Each was seen at least twice. The first script for M2206 broke, since it waited for a sign that `status` does not give.

## The recorded check

The earlier load script gained three things: jobs that recur under their names on a dated table that is loaded, replaced, reverted and dropped from; tables that take `INSERT` and are read with no job; and flipped bits in a stopped node's ledger.
The judge works out every answer in DuckDB, and looks for one order of all changes and reads. `braid explain` showed which jobs read slices, and the audit log which reads had no job.

| Seed | Nodes | Clients; faults; finale | Requests | Answers | Faults | Jobs that read slices | Direct reads | Result |
|---|---|---|---|---|---|---|---|---|
| 2201 | 2, 2, 2 | Loads, nights, names and statements; mixed; wipe | 1,895 | 430 | 15 | Not counted | Not counted | The known P2 and P4, once each |
| 2202 | 2, 2, 2 | Recurring jobs and direct reads; mixed; wipe | 863 | 285 | 27 | 15 of 78 | 91 | M2203. The judge also gave 35 false alarms, since it took a table that grows for its first job's output. It was mended for later runs |
| 2203 | 2, 2, 2, 1 | Recurring jobs; mixed; retire and wipe | 1,063 | 267 | 36 | 48 of 181 | 0 | Passed |
| 2204 | 2, 2, 2 | Loads, nights, recurring jobs and direct reads; cuts, traps and leads; restore | 1,757 | 388 | 28 | 7 of 74 | 104 | Passed |
| 2205 | 2, 2, 2 | Recurring jobs; damaged disks and ledgers, kills and cuts; heal | 1,538 | 414 | 24 | 122 of 322, three of them after the heal | 0 | Passed |
| 2206 | 2, 2, 2 | All the earlier clients, and direct reads; mixed; wipe | 2,409 | 580 | 17 | Not counted | 169 | The known P4, once. It also failed by the script, which deletes attached files without repeating `braid attach`, so jobs on that table rightly waited. Promise 27 was therefore hardly checked |

## What else held

- **Slices, by the form of the query.** Forty queries ran over growing and sliding windows, with a late load and with days whose partial results are equal. They had odd types, ordered and distinct aggregates, windows, sorts, set operations and joins.
  All 80 answers equalled DuckDB's, and 68 of them read slices. In a first try only five did, since its jobs had not recurred with a load in between. Three of its answers with floats differed from DuckDB's, and equally with `no-slices`; they were taken for rounding, and not traced.
- **Slices, as the table changes.** Nine queries ran for eleven days, with keys beyond the earlier extremes, files without the time column, infinite, far and NULL dates, a NULL partition, a widened integer and a struct that gained a field.
  All 81 answers that were compared equalled those with `no-slices`, and 54 read slices.
- **Direct reads.** 47 queries ran on an output, a SQL table, and a partitioned table with masks and equal segments. The audit log has 69 reads with no job. The differences from DuckDB were in the order of unordered rows, and in the zone in which instants are printed.
  Only the first difference of each answer was looked at.
- **The short way, from a voter that is behind.** 25 kinds of change were made while a site was cut off. That site then began a direct read, a job and a `CREATE TABLE` on each before its links came back. All 75 had the outcome that another site gave afterwards.
- **Debts.** Fourteen stories had drops of loads, hours and other sites, reverts, replacements, seals, `forgo` and `--skip-loaded` beside a failed load. Only one lost rows: a sound file that is owed and then cut to nothing counts as mended. That is M1343, but a file without rows could safely be denied payment.
  Of thirty failed loads under odd names of partitions, none let a job finish whose answer the mended load then changed.

## The leads

| Lead | Outcome |
|---|---|
| A killed child gives 42000 | It is M2204. |
| A pinned job without a deadline waits for ever | Not played, since it takes six hours. By reading, a provisional pin now has that bound. |
| The other three that end P.md | They are Z13, Z10 and Z5 already, and were not played. |
| U1 and U2 | No job failed as in M680, or at its deadline for a failed load, in any run above. The old seeds were not played again. |
| U10 | It shows, two times of two. The driver was stopped for 2 s at `parts-confirmed` or `before-publish`, and the second site was wiped meanwhile. The job finished with its part at one site, and had two again 20 s later. That is within the 5 s for which a confirmation counts. No check can close that window, so it is not filed. |
| U11 | Fifteen groupings and windows had keys that extend one another, by NULs, 0xFF, long common prefixes and lists. All 30 answers read slices. 26 equalled DuckDB's. The other four equalled those with `no-slices`; one was traced, and DuckDB was wrong, as follows. |

**DuckDB 2.0.1 is a bad oracle for one form.** `count(*)`, `sum` or `median` `OVER (PARTITION BY p)` is wrong on Parquet files that a filter on a Hive partition prunes. Braid was right on the same files, and its tasks read with `hive_partitioning = false`.

## Not tried

- The record still lacks wrong clocks, power cuts, hung disks, read errors and one node's lost routes. It has no S3, Iceberg or dbt, and no checks were added for the promises that P.md lists as not covered, though that of 89 has now run once.
- Slices on nearly full disks, under their caps, or across an upgrade. Few slices existed at the restore.
- By reading, warnings of missing dates are lost like the marks of M2200 and M2201.
- By reading, the outbox discards a delayed notice that the ledger refuses. It was not tried whether a loader's rights changing during a cut can cause that.
- By reading, a job does not wait for a `--replace` that reads the very files of an earlier load again with other options, if their digests are equal (`withLoads`).

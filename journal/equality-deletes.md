# Iceberg's equality deletes

## The problem

Of 69 public tables in duckdb-iceberg's tests, 9 were refused for equality deletes, more than for any other feature. Flink writes them for every upsert.

## The design

The log's reader gives each data file the delete files that apply: those of a later sequence number, in its partition and spec or without a partition. It leaves out
those whose bounds on a whole number or a string cannot meet the file's, unless both may hold NULLs. The map takes the rows out by an anti join on `IS NOT DISTINCT FROM`.

A delete carries its key fields, and not only their IDs. The spec says that a dropped column still counts, and the current schema cannot describe one.
A delete file that lacks a key fails the job. Read as NULL, like a data file's missing column, it would delete the rows whose key is NULL.

pyiceberg cannot read such tables, so the test's answers were worked out from the spec, row by row. Its tables are made with pyiceberg's parts. None was written by Flink.

## Speed

A count and two sums over a table in a local folder, on one slot. Each commit deletes 1% of the keys at random and writes half of them again. DuckDB has one thread, is
given the files' names, and runs one anti join with the sequence numbers. Braid's time is that of the whole `braid sql`. The ranges are of three turns, and the answers were equal.

| Rows | Commits | braid | DuckDB |
|---|---|---|---|
| 10,000 | 3 | 0.23-0.32 s | 0.01 s |
| 5,000,000 | 10 | 0.87-0.97 s | 0.33-0.36 s |
| 100,000 | 100 | 2.71-2.94 s | 0.14-0.18 s |

Each data file has its own join, so 100 commits open delete files some 5,000 times.

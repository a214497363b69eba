# Uploads from a notebook

## The problem

`pandas.to_sql` failed by every driver, and 7 of 18 ordinary calls of Ibis did. Their sources show why. All of them send `BEGIN`, perhaps `DROP TABLE`, `CREATE TABLE t (column type, ...)`, rows, and `COMMIT`.
The rows are one `INSERT` each (psycopg), a thousand to an `INSERT` (psycopg2), or a binary `COPY` (ADBC). pandas adds `CREATE INDEX`. Ibis wraps even a single statement in a transaction,
keeps a frame in a `TEMPORARY` table, learns a query's columns from a `TEMPORARY` view, and overwrites by building a table, dropping the old one and renaming. Braid refused each of those.

## Transactions

| Option | Verdict |
|---|---|
| Run each statement at once, and let `ROLLBACK` do nothing | A failed `to_sql(if_exists="replace")` would have dropped the table, and a row would be a job |
| Real transactions | A private view of the definitions for each session, in the ledger. [Rejected before](sql-tables.md) |
| **Hold the change on the node, and commit it as one statement** | Chosen, and the only one built. It is atomic, and a rollback or a lost node leaves nothing |

So a transaction may have what one statement can do. It may read no table after its change, since it would not see that; the catalog shows the change, which pandas checks.
`UPDATE`, `MERGE` and a filtered `DELETE` are still refused in a transaction, because drivers would report a count of 0.

## How the rows travel

A job's SQL has at most 256 KiB. The first plan was to load the rows as a hidden table. But loading takes the role `load`, which an analyst lacks, and a killed node would leave that table for ever.
So each 240 KiB is the output of a named job, eight at once, and the statement reads those. A stray output expires by itself. If the table is closed, each such job also reads it, so that grants hide the job's SQL.
The cost is that the rows lie in the ledger until their jobs are forgotten, which is why an upload is limited to 32 MiB. A file that travels by its hash, as a Python environment now does, would lift that.

Each value is kept as the text that a cast to its column reads, and a chunk is one string of JSON. A value with any other cast or expression is computed on the node, 2,000 at once. `testHeldValues` compares both ways with a plain `INSERT`.

## Measured

`BenchmarkUpload`: 100,000 rows of five columns, each value read back. The client and three nodes on loopback shared three cores of a busy machine. Each figure is one run.

| Seconds | ADBC | psycopg | psycopg, `multi`, chunks of 1,000 | psycopg2 |
|---|---|---|---|---|
| First version | 11.2 | 39.7 | 57.3 | 31.2 |
| Tokens and values read without regular expressions | 10.0 | 13.8 | 30.9 | 11.7 |

In the first version 63% of the node's time went to `sqltext.first`, which tried up to six regular expressions for each token. The new one agreed with it on a million random strings.
ADBC gained little, since its time is in the 28 or so jobs that carry the chunks. Why `multi` is slowest was not profiled.

## What went wrong

- ADBC sends a whole batch as one `CopyData`, of 5 MB here, where a message might have 1 MiB. The small tests passed.
- ADBC appends only after asking for `'"public" . "t"'::regclass`, with spaces.
- Ibis 12.0.0 writes `DROP VIEW IF EXISTS` with no name under SQLGlot 30.21 and 30.44, whatever the server. 30.17 works.
- Ibis ignores `PGPORT`.

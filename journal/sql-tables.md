# Tables in SQL, and dbt

**Conclusion.** Every `CREATE`, `DROP` and `ALTER` is a job. A created table is a record that points to a job's output, and the write that publishes the output moves
the pointer. Views and macros are written out when a job is submitted, so nothing after that knows of them. dbt has an adapter of its own, because dbt-postgres
cannot replace a table safely without a transaction. Unless figures are given, only the chosen design was built; the others were judged by reading or by small experiments, which are named.

## The problem

Analysts keep 200 dependent jobs as a dbt project, and braid took only a SELECT. A job's name is nearly a table, but has the opposite rule: it gives an error
from the moment that a newer job is submitted, so that nobody takes last night's rows for tonight's. SQL's readers expect the old table until the new one is whole.

## dbt-postgres, or an adapter

I ran dbt-postgres 1.11.0 against a cluster. By default its first `CREATE SCHEMA` is refused, since it comes after `BEGIN`. With its setting `autocommit`, it stops
at a query on `pg_depend`. That table could be added, but its macros show two things that could not be mended from braid's side:

- It builds `m__dbt_tmp`, renames `m` away, and renames the new table to `m`. Without a transaction `m` is missing between the renames, and stays missing if dbt dies there.
- It loads a seed by `TRUNCATE` and `INSERT`, so readers would see an empty table.

Accepting `BEGIN` and `ROLLBACK` around changes would hide that. Real transactions would need a session's private view of the definitions, in the ledger, for as long as a
model runs. The adapter is under 300 lines, and sends one `CREATE OR REPLACE` for each model or seed. Changes inside a transaction block get Postgres's own error for
`CREATE DATABASE` there (25001).

The tested dbt is 1.11.17. The newest release downloads a binary from outside the package index as it is installed, which failed here.

## Why a statement is a job

A client repeats a request until it is answered. A repeated `DROP` could hit a table that someone has made since, and a repeated rename would report an error for its own success.
Remembering the last request in the table's record does not survive a second statement. Jobs already have request ids that are never reused, a history that expires, and a place in
`braid jobs`, so a statement is recorded as a job that is finished at once. It needed no new call in the API.

## Two replacements that race

| Rule | What goes wrong |
|---|---|
| The last to finish wins | A job whose client died at midnight overwrites the run that was started in its place, or brings back a dropped table. |
| The first to finish wins, as in DuckDB | That same orphan fails the fresh run. |
| The last to be submitted wins (chosen) | `CREATE OR REPLACE TABLE t AS ... FROM t` could lose an update, so a job that reads its own table fails after any change to it. |

## Seeing the last statement

A submission plans from the nearest voter, and costs one round of consensus. Reading definitions from the leader would add a round to every small job. One version
number for all definitions would make dbt's eight threads fail each other's submissions. So the job's write compares each key that the query looked up, including those that were absent.
That also settles rule 6: no job can come to read a table's old output after the table has left it. A query that uses no definition pays one more call to the planner's child and one read of the nearest voter.

At first (`cef5073`) a statement read its definitions from the leader, one after another, and a query did so for the job of each created table. Since the write checks them
anyway, both now ask the nearest voter, and only a refusal is confirmed. On the tutorial's three sites (120 to 240 ms apart), with `braid submit --wait`, the median of three at each site:

| Seconds, from the best site to the worst | From the leader | From the nearest voter |
|---|---|---|
| `CREATE OR REPLACE VIEW` | 0.96 to 2.43 | 0.22 to 0.45 |
| A count through a view of two created tables, less a count of a loaded table | 0.23 to 0.88 | 0.02 to 0.32 |

These are rough: the machine was overloaded, and each run's cluster elected its own leader. On the second cluster, a project of 200 tiny table models in five layers took
66 s with eight threads, and 66 s again when it replaced them all.

The Postgres catalog still comes from the nearest voter, since psql's `\d+` asks eight questions. A connection has that voter catch up before its first question, and after each change of its own.

## Views and macros

DuckDB will not give a syntax tree with its views written out, so braid does that, and `TestAnswersAreDuckDBs` runs each case on DuckDB's own views and macros too. Once, by hand, I also
ran 132 of those queries as jobs on a cluster. All agreed, except that braid refuses to create a circle of views, where DuckDB fails when it is read.

A view is not written as a subquery. If its table has since lost a column, a subquery takes a neighbour's column of that name as a lateral reference, and gives rows where DuckDB gives an error.
Each use is a WITH entry at the top of the query instead, which can see nothing of its reader. One entry for all uses would be computed once, without each reader's filters.

My wrong guesses, all found by asking DuckDB:

- I expected macros either to protect their arguments or not to. With `below(n) AS (SELECT count(*) FROM t WHERE a < n)`, `below(a)` means the caller's `a` in a select list, and `t.a` in WHERE.
  Braid refuses such a call, and asks for `alias.a`, on which both agree.
- I took a view in `main` to search the reader's path first. Every view searches its own schema first. For a macro, though not for a table, `main` comes second.
- I stopped the search at `public`, since loaded tables have no definition. With the path `public, x`, that missed the tables of `x`.

## What is left

- A created table has no statistics, so a filter skips none of it, and the planner guesses its columns' values. There are no incremental models.
- (Since mended for jobs that read only outputs, in `driver/reread.go`.) A job that reads a created table waits if the site that it chose for a part goes dark, though a second site has that part. That is so for every output, but a dbt night is made of such jobs.
- A view's columns in the catalog are those of its creation.

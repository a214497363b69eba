# A write is one query

Rows have had numbers since [deletion vectors](deletion-vectors.md), which replaced the ways to find changed rows that are described here.

## The problem

Tables that grow need INSERT, UPDATE, DELETE and MERGE. The planner, the driver and the sites know only SELECT, and DuckDB gives no syntax tree for a MERGE.
Rows have no ids, a table may have duplicates, and its partitions lie at several sites.

## What was built

`ddl` cuts a statement into its parts as text. `plan/dml` puts those into one SELECT, which gives the rows to write and markers for the partitions to replace.
That query is expanded, checked and planned as any other. So a write has every join strategy, every refusal and every rule of residency without a line of its own.

A first query, the probe, has each expression in a WHERE, in the scope that the statement gives it. DuckDB binds it and so refuses what it would refuse in the statement.
Its tree says which columns are read, whether there is a subquery (also within a macro), and which terms test only partition columns.

## How to find the rows that change

Only the last two were built. The others were turned down by argument, and have no numbers.

| Option | Why not, or why |
|---|---|
| One FULL JOIN of the table and the source | It shuffles every column of every partition if the source is large. `ON false` would go through one reducer. It cannot tell two matches of one row from one match each of two duplicates |
| Number the rows with a window | That shuffles the whole table, and a second reading need not give the same numbers |
| An anti join for the rows that stay, and an inner join for those that change | The condition is computed twice. With `IN (SELECT ... LIMIT 5)` the two may disagree, and a row is then lost or doubled |
| **In place,** if the statement depends only on the row | One scan finds and counts the touched partitions. A second computes their rows |
| **By value,** otherwise | Rows that agree in the columns that the statement reads have one outcome. Only those columns meet the source. The outcomes are grouped by them, which also finds an ambiguous match, and are joined back to the touched partitions |

Equal values are not always the same: `0.0 = -0.0`, and a month equals 30 days. So such a column is also compared by its sign or its text.

The first version added up the changed rows in a stage of its own, which ran the last join twice. Now each row carries its count, and a deleted row becomes a marker.

Each of the three kinds of WHEN has its own join, so that each prunes by its own conditions. They share the source, which is a WITH entry. They would not share a
subquery in ON, so that is refused if there are several kinds.

An ambiguous match fails only if the outcomes differ. Postgres fails on any second match. But a source with repeated rows is common, and DuckDB's table is then the same whichever it picks.

## What DuckDB turned out to do

- It casts each item of a plain VALUES list straight to its column. `(1), (2.50)` into text gives `1`, but `FROM (VALUES ...)` gives `1.00`.
- It skips an UPDATE to an equal value, so `SET span = INTERVAL 1 MONTH` leaves `30 days`. I first took that for a bug of the rewrite. The test's oracle has an index, which turns the shortcut off.
- It computes the values of all clauses of a MERGE, and fails on an overflow in one that does not apply.
- It counts a row once for each source row that matches it.
- A cast to VARCHAR keeps a collation. A partition column's value therefore goes through a BLOB.

## Found by reading, and not by a test

A job may wait for a load that adds a column. `INSERT INTO t SELECT *, 1 FROM u` would then have stored the new column in the place of the 1.
The query passes on any column beyond those that it expected, so the job fails.

`EXPLAIN INSERT INTO t DEFAULT VALUES` showed the columns of a table that the user could not read, since an INSERT does not read its table. It needs that right now.
The test of revoked tables asks about an INSERT too, and failed without the check.

## Long lists of VALUES

An INSERT of 5,000 rows of five columns took 15.6 s in `braid sql` and 17.6 s in psql (one run each). `CREATE TABLE ... AS FROM (VALUES ...)` took 12.1 s, so the cost is the planner's:
about half a millisecond for each expression. I first cast like literals once for each column, which those times include. Now a list of literals becomes one string of JSON for each column,
with each literal's type beside it. Three runs took 1.5 to 2.0 s, and 1.9 to 2.7 s in psql. A list with any other expression, such as a bytea parameter, still goes the slow way.

## Lineage

At first every clause's values went through one struct, so that each condition was computed once. Lineage does not look into structs, so one restricted column made all the others restricted.
A lone clause of a join now has no struct, and the check for an ambiguous match is a filter. Several clauses of one kind, and an UPDATE in place, still share one. That errs to the safe side.

## Checks

- 200 seeds of 25 random statements each gave DuckDB's tables, on the rewrite alone. Of the 5,000, 88 failed as ambiguous, and 138 failed in DuckDB too.
- After the last change, 200 fresh seeds did too. Just before it, on a real cluster, 20 seeds of 15 statements and all the listed cases did.
- The same generator finds each of four planted bugs (`TestRandomStatementsFindPlantedBugs`).
- Once, 710 rewritten queries were run through the planner and the kernel, with sizes inflated by up to 10^8 to force shuffles. All gave plain DuckDB's rows.

## Times

A day is at most 2.4 MB and takes 0.2 s on one link, so all but the large statements are bound by
their stages and not by the links. A DELETE or an UPDATE in place has two or three stages, and a MERGE about seven.

An earlier run, with another seed, had a struct for a lone clause too. In `braid sql`, the three MERGEs took 3.0, 3.0 and 12.4 s there, against 2.4, 2.8 and 9.6 s after.
Other changes to the engine came between the two runs, so that gain was not measured by itself.

A change within a day sends a thirtieth of what an UPDATE of all 30 days does, as it should. Adding a day sent what a new table of that day did, or less, in each of three runs.
But that was 1.05, 1.06 and 0.50 MB, well under the 2.4 MB of rewriting a day, and the CREATE sent 50, 64 and 27 MB. I did not find out why. These statements repeat the same query in each turn,
so the later turns may reuse something. Seeds and commits differed between the runs too.

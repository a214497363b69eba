# The clients and connectors

At 51d84192. There are 20 finds, M7350 to M7369. Each script has a control, and showed its bug 3 times in 3.
The worst are M7357, M7350, M7353, M7354, M7358, M7352 and M7362.

| Cause | Finds |
|---|---|
| dbt changes a table outside its checks | M7350 (which begins in dbt-core), M7351, M7358, M7365, M7366 |
| Rows are guarded by another name than their table's | M7353, M7354, M7356, M7367 |
| A session resolves names by itself | M7357, M7359, M7361, M7369 |
| A resend is told that it has failed | M7362, M7363 |
| A value changes where it changes hands | M7352, M7355, M7364 |
| Clear failures of documented uses | M7360, M7368 |

## What held

- **Uploads through cuts between sites.** Three sites of one node were cut off in turn, ten times for 3 to 75 s. asyncpg sent binary `COPY`, transactions and batches of 1 to 12,000 rows, with timeouts and resends, and ADBC sent batches over Flight SQL.
  Of 830 writes, 775 were confirmed (34 after a resend), 53 failed and 2 stayed unknown. Each confirmed one was there whole and once, and no other was there. That was one run, with no kills or pauses, and the checker was not tried on a doctored record.
- **`COPY` out and in again,** for 26 values in text and binary: right, but for M7352.
- **Delta:** 11 columns of edge values, as data and as partitions, gave DuckDB's rows under filters on each value. Binary partitions are refused, and two tables could not be written. Nine changes of type and their restores were read rightly.
- **Iceberg:** swapped names and columns that were dropped and added again were read rightly. Written decimals of six widths had exact partitions and bounds.
- **dbt:** 25 changes of an incremental model's types or partitions and four of a snapshot's kept their values or failed, but for the finds. A model whose owner had lost a source's grant failed, and was not rebuilt.
- **Grants:** a closed table's SQL stayed withheld after failures, renames and a drop. A `DELETE` that read a closed table closed its target. Another user could not take a temporary schema's name, or change the catalog's answers with a table or a macro.
- **Programs** kept tabs, NULs, carriage returns and a last line without a break. A replaced environment changed a `DETERMINISTIC` function's next answer. `--param` kept signs and codes. A full standard output exits with 1.

## Leads

These were seen once, and have no script.

- Once a closed table is replaced and then granted to all, the SQL of its earlier inserts shows, with rows that it no longer has.
- A Python function that returns a masked NumPy matrix for a list loses the mask. A string for a `VARCHAR[]` becomes its letters, 0.3 for a `BOOLEAN` is true, and a time loses its zone. These are of M5809's kind.
- `to_char(t, 'SSSS')` gives the seconds twice, where Postgres documents the seconds since midnight.
- `COMMIT` answers `COMMIT` after a transaction's only write was refused. Postgres answers `ROLLBACK`, which some drivers look for.
- By reading: after a SQL table is replaced with a copy of itself, as dbt does to widen it, `braid get` to Iceberg appends all its rows again and does not ask for `--replace`.
- By reading: a dbt session that reconnects has lost its hooks' temporary tables, and their names may then mean shared ones.

Not tried: stores on mocks, Azure, Delta's deletion vectors, JDBC, the Go client by itself, file formats beyond the above, a Python handler that forks, and slices of a `DETERMINISTIC` function.

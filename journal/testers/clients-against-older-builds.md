# The clients, compared with two earlier releases

The tester of the clients ran dfaaaf3e beside 571efa79 and a81cffc7, on one real node each, and compared their answers. Differences were judged by hand against CHANGELOG.md. No real Postgres was run.
Each script showed its bug in at least two runs, and none was run against a fix.

## Finds, worst first

| Id | Kind | What goes wrong | Last right in |
|---|---|---|---|
| M3245 | Lost data | A failed dbt model has lost its rows, if a pre-hook drops or replaces its table | Not run on older releases |
| M3243 | Wrong answer | `CAST(a AS FLOAT) / CAST(b AS FLOAT)` is not 1 for equal values, so filters keep other rows | a81cffc7 |
| M3246 | Wrong answer | dbt's `is_number()` is false for a sum of integers, so macros leave it out | 571efa79 |
| M3244 | Broken promise | A typed fraction is refused while its input waits, and the error's remedy does not work | a81cffc7 |
| M3240 | Broken promise | A parameter beside `extract` can no longer go into `make_date` | a81cffc7 |
| M3241 | Broken promise | A cast in a division or in `round` no longer matches its key of `GROUP BY` | 571efa79; for `FLOAT`, a81cffc7 |
| M3242 | Broken promise | JSON that is cast to `numeric` there fails on a quoted number or a null | 571efa79 |
| M3247 | Broken promise | A parameter beside columns of two types is described as text | Neither |

## What held

Apart from those finds and the differences further below, these answered alike or as CHANGELOG.md says.

| Test | Size | Compared with |
|---|---|---|
| Queries through asyncpg, psycopg and psycopg2 | About 270 | Both |
| Direct reads, in America/Los_Angeles | About 50 | Both |
| psql's commands, settings and catalog queries | About 70 | 571efa79 |
| JDBC's prepared statements, each run seven times, in America/New_York | About 140 | 571efa79 |
| Flight SQL, with unions, long rows and 20 readers at once | 15 statements | a81cffc7 |
| `braid sql` and `braid get` to local files | 7 outputs, in 14 ways each | 571efa79 |
| CSV, JSON and Parquet files, with later loads of other types | About 100 tables | 571efa79 |
| Partitions that pyarrow, Polars, DuckDB and deltalake wrote, loaded or attached | 21 kinds of value | 571efa79 |
| dbt's macros, seeds, hooks and tests, built twice | 26 nodes | 571efa79 and its adapter |
| One user's budget: 400 idle connections, 31 cursors, 64 catalog queries, 12 copies and 16 long statements at once | Once each | 571efa79 |
| An upgrade in place from 571efa79, and then dbt models whose post-hooks fail | 220 tables and views | Their own rows before it |

## The earlier tester's leads

- `make_date` is M3240. A parameter beside `extract` and an `INTEGER` column is M3247.
- With asyncpg, `d + $1`, `DATE '...' - $1`, `TIMESTAMP '...' - $1` and `round(price, $1)` fail in all three releases.
- So do `list_column || %s`, `>= ALL('{0.251}')`, `= SOME('{1,2}')` and `= ANY('{0.251}'::numeric[])`. `#>>` fails in a81cffc7 too.
- A list of strings in `INSERT ... BY NAME` or `MERGE` fails in a81cffc7 too. `$1::text[]` works there, and after `||`.

## Differences that were not filed

- Over Postgres, DuckDB's own `'\x61b1'::blob` and `CAST('\x61\x62' AS bytea)` now fail. So does a query that has a text such as `\x6162` and, elsewhere, any text that becomes a `BLOB`.
- With asyncpg, `extract(day FROM d) + $1` now comes as a `Decimal`, where it was an integer.
- A column without an alias has another name if its cast to `numeric` is rewritten.
- The product of four `round(x::numeric, 10)` now needs too many places.
- A seed's zone `Japan` is refused as ambiguous, since it has no slash.
- A model whose pre-hook drops its own table, and that has a post-hook, fails on its second run, as in 571efa79.
- `SHOW TABLES`, `DESCRIBE` and `EXPLAIN` are refused over Flight SQL, as in a81cffc7.

## Not tried

Several sites and all faults. pgx, SQLAlchemy itself, ConnectorX and the Go client. dbt's incremental models and snapshots. Avro, Iceberg and all stores, including the endpoints in AWS's configuration files.
There is no Python client of braid's own, so only the drivers above stood for it.

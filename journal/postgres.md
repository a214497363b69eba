# Postgres clients

**Conclusion.** Ten clients work unchanged, each in a test against a running cluster (`3deee02`). The protocol's loop is braid's own, on pgx's
`pgproto3`. The catalog is DuckDB tables and macros with Postgres's names, and not DuckDB's own `pg_catalog`, on which 84 of the clients' 136 queries fail.
ADBC fetches about 2 million rows a second, which misses the target of 3 million; the driver's own CPU time is nine tenths of that.

All times here are rough: they are from four cores of a machine with a load of 40 to 60 on 32, which the cluster and the client shared.

## The problem

The first version knew a dozen catalog queries by their text, and had no columns for a statement until it had run. `\d+` crashed psql, SQLAlchemy
found no tables, and asyncpg and pgx failed on `select 1`. To see what was needed, I ran the clients against PostgreSQL 15 and logged what they sent: 176 different statements.

## Libraries

| | Used | Why |
|---|---|---|
| `pgproto3` | for all messages but rows | It only frames messages. A row is written straight into the connection's buffer. |
| `pgtype` | to decode scalar parameters | It takes a Go value for each cell, so results do not go through it. Its array decoder believes the header, which can ask for gigabytes. |
| `psql-wire` | no | [An earlier reading](analysts.md#postgres) found that it recurses for each GSS request of a stranger. The hard parts here (types, the catalog, cursors over a job's parts) would be ours with it too. I did not build on it. |
| `libpg_query` | no | It would be a second parser in C, for SQL whose dialect is DuckDB's. DuckDB parsed every query in the log. The session's own statements have a parser of words. |

Because the encoders are ours, I compared them with PostgreSQL 15 byte for byte: 62 awkward values, as text and as binary, in three time zones.
One value differed (`.5` for `0.5`), and is mended. `TestClients` keeps 29 such values.

## The catalog

1. **Stock answers, found by a query's text** (until `3deee02`). Each version of each client is new work, and a loose pattern gives a wrong list.
2. **DuckDB's `pg_catalog` over empty tables.** This was the plan. Of the 136 logged queries that name something of the catalog, 84 raise an error on it
   (with NULL for their parameters). Some that run mislead: an `INTEGER[]` has a type number that Postgres lacks and the name `list`, and
   `NUMERIC(10,2)` has the modifier 10002, which is not Postgres's encoding. Its `pg_settings` shows the process's own. And nothing can be added to that schema or replaced in it.
3. **Tables and macros of our own, in DuckDB.** Chosen. `catalog.sql` defines them, and a query's syntax tree is pointed at them. A few rules rewrite
   what Postgres says differently: `regclass` and its like, `OPERATOR(pg_catalog.~)`, `'{a,b}'`. No rule knows a client.

It runs in the planner's kind of child process, after a job's check. The child keeps its DuckDB, and fills it again only when the list of relations changes.
That list comes from the nearest voter, since psql's `\d+` alone asks eight questions. A relation has a schema and a kind, so schemas and views need only be listed; a view's
definition (`pg_get_viewdef`) and `search_path` are the two things that would have to be added.

| Outputs of ten columns (`BenchmarkCatalog`) | The first query | One table's columns | Five lookups for every table |
|---|---|---|---|
| 200 | 0.26 s | 24 ms | 65 ms |
| 2,000 | 0.32 s | 43 ms | 85 ms |
| 18,000 | 0.75 s | 155 ms | 286 ms |

That leaves out asking the API for the list. From a client, on a small cluster, `SELECT 1` takes 7 ms and a query on `pg_class` 16 ms. A child ends after 30 idle seconds.

My first macros looked names up in MAP variables, because I feared that correlated subqueries would not bind everywhere. With 18,000 outputs the first query passed its 2 s of CPU time.
Subqueries bind everywhere that the clients use them. But with one lookup inside another's WHERE, DuckDB ran out of memory at 2,000, so the key has a SELECT of its own.

A query that reads no table is answered in the same way, and becomes a job if it needs over 2 s of CPU time or 8 MiB. The limit was first a second on the clock, which
on a busy machine would have made `SELECT 1` a job.

## Describing before binding

DuckDB binds the query over empty views, and infers the parameters' types. It infers none in `x + $1` or `x = ANY($1)`, so those are rewritten for that step.
Values then become typed literals, since a job's record is SQL. Should a result's types differ from those that the client was told, it gets Postgres's own
error for a changed plan, and drivers prepare again. Otherwise a client would read a DOUBLE's bytes as a BIGINT.

Three things would have been silently wrong or costly:

- `LIMIT $1` became `LIMIT '10'::BIGINT`, which the planner took for a computed limit, and sent all rows to one reducer. It now reads through the cast.
- psycopg2 writes bytes as `'\x0061'::bytea`, which DuckDB reads as three bytes. That form is rewritten.
- JDBC sends a TIMESTAMP as text with an offset and no type, and counts on the offset being ignored. Such a value has its type inferred first.

## Time zones

A job's zone is in each stage, and so in the stage's name and in that of a shared map. The planner folds constants in it, and sites prune in it.
Pruning needed care. Compared with an instant, local times lose their order on the night when clocks go forward, so a split's bounds are widened by a day near such a change.
Postgres reads `GMT+02:00` as west of Greenwich and DuckDB as east, so an offset is turned into a name of the tz database, or refused.

## Fetching

The kernel rewrites each part as a file of lanes, up to four at a time, and the connection encodes from that. So an idle cursor holds disk, and no process.
Five million rows of a BIGINT, 32 characters and a DOUBLE (`go test ./internal/serve/pgwire -run none -bench Fetch`), from the job's end to the client's last row, in six runs:

| | Million rows a second | The client's CPU time, of the fetch's (three runs) |
|---|---|---|
| ADBC | 1.8 to 2.3 | 85 to 91% |
| psql, `\copy` as CSV | 2.4 to 3.3 | 32 to 36% |
| psql, a plain query (0.37 before, on other rows) | 1.8 to 2.2 | 88 to 90% |

Counted from its first row, ADBC took 3.0 to 3.1 million a second from braid over TLS, and 2.3 to 2.8 million from PostgreSQL 15 without TLS, in three runs each.
In both it used a whole core. Several rows in one message might be cheaper for it, but the protocol says one, so I did not try.

## Superset

Superset 6.1.0 was run by hand as far as [a chart](../docs/superset.png), whose values are right. It needed two things that no driver had: `pg_backend_pid()`, and
`TO_TIMESTAMP(text, format)` around the ends of a time range. It installed only with `rich`, `cachetools` and `flask-caching<2.4` beside it.

## What is left

- A job's SQL is DuckDB's, so Postgres's other functions, such as `to_char`, are errors there. In a job, `current_user` and `current_schema()` give DuckDB's answers.
- There is no `pg_stat_activity`, so Superset's stop button cannot work. A client that disconnects without cancelling leaves its job to run to its end.
- A threshold or a quantile's fraction that is a parameter has a cast around it, and the planner then forgoes the saving that a bare number gets.

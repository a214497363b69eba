# The test of SQL tables, dbt and Flight SQL

The tester of the clients tried commit 0e9a68e2, on clusters of two or three sites with one node each. The finds are M2220 to M2235.
Each script showed its bug in two runs of two. None was run against a fix. The first versions of M2229's and M2232's scripts broke by their own mistakes, and were replaced.

## What was tried

| Test | Size | Result |
|---|---|---|
| Unusual `INSERT`, `UPDATE`, `DELETE` and `MERGE` statements, with and without partitions, compared with DuckDB | About 80 | They held, except that `SET s = alias(id)` stores `new1`. Braid accepts four that DuckDB refuses |
| Random writes and filters over 31 types, with edge values and three time zones | 542 statements, seeds 1 to 75 | M2221 in six seeds, and M2232 in two. The three seeds for `TIMETZ` had bad literals, so that type is untested |
| Random writes to a table that began with 500,000 rows, with renames and compactions | 65 writes, 260 queries, 16 downloads and 12 compactions begun; seed 5 | All equalled DuckDB's |
| Four concurrent writers and a reader, through the command line, Postgres and Flight SQL, with repeats, kills, pauses and whole restarts | 1,082 writes, 612 reads, 29 faults and 19 compactions begun; seed 2 | No write was lost, doubled or seen in part |
| The same | 625 writes; seed 1 | It gave no verdict, since the checker wrongly expected rows from deletes |
| Nightly overwrites and merges that read slices and a changing SQL table | 21, of which 20 reused slices | All equalled DuckDB's. A first run stopped at a refused load |
| Flight SQL's types | 24 kinds of column | M2227 and M2234. An untyped NULL is `int32`, where DuckDB's Python client gives `null` |
| Flight SQL streams while a node stops or the table is truncated | 6 | Three gave the full count of rows, and three an error. A first run broke in the harness |
| dbt's appends with new columns, and a snapshot, while nodes are killed | 6 nights of 13 models, and 10 kills | Each night's row came once |
| dbt's strategies, microbatches in Asia/Tokyo, and snapshots | Two or three runs each | M2222 to M2224, M2226 and M2231 |
| Waiting, retried, repeated and partial writes | By hand | M2220, M2225, M2229, M2230, M2233 and M2235 |

## Seen, but not filed

- A pre-hook's `DELETE FROM {{ this }}` stays if the model then fails. docs/dbt.md says that a failed model keeps its old rows, and does not list this exception.
- A microbatch model whose `event_time` is a date in text had 72 rows of 96. By reading, dbt's own filter compares it as text with a timestamp.
- `insert_overwrite` ignores `incremental_predicates`. `delete+insert` fails with the key `'a, b'` as one string.
- Around restarts, a Flight SQL client can get "404 page not found", with the code Unimplemented.

## The earlier testers' leads

- A seed's long whole number is M2228.
- The two sets of zone data do differ. Midnight of 2027-01-15 in America/Vancouver is sent as `2027-01-14 23:00:00-08`. The instant is right, and there is no script, since it depends on the machine.
- A test with `store_failures` that meets an error does lose its stored table.
- `$1::numeric` with 21 digits fails with a clear error. So does `SET timezone = 'GMT+05:30'`; no JVM was run.
- Unit tests of one name were not tried.

## Leads that were not tried

- By reading, a running overwrite that is pinned again after a fault may take a new base version, and so miss a conflict as in M2220.
- `WasOvertakenBy` sees only the same user's folders. So a folder's retry may undo a later `braid sql`, or a dbt run.
- Flight SQL's ticket is the SQL. So a client that fetches it twice may write twice. One that never fetched it wrote nothing.
- Cut links, full disks, grants, residency rules and restores were not combined with writes.

# The tester of the clients

This covers Postgres drivers, programs and the dashboard at a81cffc7, on clusters of real processes. Postgres and plain DuckDB gave the expected answers.

## Finds

| Kind | Bugs |
|---|---|
| A write stores other values, or advice doubles it | M2820, M2821, M2824, M2830 |
| A query or a program gives other rows or values | M2822, M2823, M2825, M2826, M2827, M2831, M2834, M2835, M2836 |
| Ordinary use fails with an error | M2828, M2829, M2832, M2833 |

M2824 and M2825 are DuckDB's answers for the SQL that the driver writes, like W7 and W8, but they can be mended. Postgres shares the mechanism of M2831.

## What was tried

| Trial | Outcome |
|---|---|
| About 75 filters and 54 inserts of many types, through psycopg2, four modes of psycopg, and asyncpg | M2826, M2827, M2829 and M2832. Random floats and intervals, old dates and odd text came back whole |
| About 90 expressions with parameters on DuckDB's own types | M2821, M2822 and M2833 |
| About 125 statements through JDBC, each run four times | No parameter was misread. `age(ts, ?)` and `? AT TIME ZONE` need a cast |
| About 40 statements through three modes of pgx | M2830 |
| 32 SQLAlchemy expressions over both psycopgs, and pandas's `to_sql` and `read_sql_table` | M2825 and M2826. pandas was right |
| 16 uses of a cast to `numeric`, over 3,000 random doubles | A cast directly in `round` or a division was right. Brackets, a sign or `nullif` around it bring back DuckDB's three places |
| 24 ways for a driver to name a day that no site has | Every query waited |
| Partial input through direct reads, cursors, `CREATE TABLE` and chained programs | Each warned |
| About 40 programs, on SQL tables after updates, on most types, and with hidden failures | M2823 and M2828 |
| A program over 1.2 million rows, with a hot key and keys with NUL, with and without a combiner | Each key came whole and sorted |
| A waiting program whose table gained a column | It was right |
| The dashboard's data as a monitor, as a reader without a grant, and outside a table's region | No guarded value was shown |
| 14 kinds of statement, each sent again under its id, through three drivers | Only M2820. One try through JDBC did not show that |
| 25 time zones, and eight sets of options of `COPY` | No value was wrong |
| `braid dashboard` with three addresses, whose node was paused | It turned to another node within 10 s |
| A new table that is read at once from sites 300 ms away | The check for rounding held. M2834 needs a replaced table |
| The page in Chromium, with late, partial, failed and stale jobs | What it showed of them was true |

## Under faults

Three sites of one node each were killed singly and in pairs, stopped, paused, and had their child processes killed. Clients sent batches and updates under `braid.resend_id`, inserts under short timeouts, cursors of 300,000 rows, and programs.
The checker looked for lost, doubled and stale rows, and for rows of statements that were reported as cancelled. No link was cut in these runs.

| Seed | Time | Faults | Batches | Updates | Resends | Cancelled inserts | Whole cursors | Programs | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 13 min | 60 | 367 | 620 | 39 | 671 | 54 | 115 | Only M2204, which is known |
| 2 | 22 min | 96 | 603 | 1,104 | 63 | 1,148 | 76, of which 13 went on after a failed `FETCH` | 181 | Only M2204 |

A third run (seed 3, 4 min) cut off a site 12 times for up to 20 s, while each site inserted rows. All 702 were there once, and no statement needed a resend.

## Seen, and not filed

- The mapper `tee >(head -1 > first) | wc -l` finishes with 22,526 of 1,200,000 rows, since `tee` ends by SIGPIPE. The manual exempts that signal.
- `echo` joins two rows at a `\c`, as dash does.
- A program on `mart.r` or `public.t` is told that the table does not exist.
- `ARRAY['2.5']::int[]` rounds, where Postgres refuses it.
- A double times a string is ambiguous to DuckDB, so pgx's exec and simple modes cannot multiply a double by a float.
- The dashboard's `#late` does not find the job `Late`.
- `BST`, `AST`, `UTC+3` and `01/02/27` in text are read otherwise than in Postgres, with no error. So is the format `SSSS` of `TO_TIMESTAMP`.
- The text of a `TIMESTAMPTZ` goes by the machine's time zone database, and jobs by DuckDB's. In Vancouver, `date_trunc('day', ...)` was shown as `2027-01-03 23:00:00-08`, which is the right instant.

## Leads that are left

- M2834 and M2835 with bytes in hex, and with writes.
- Other software that keeps its configuration in `/etc`, such as R, in a program.
- The dashboard's forecast and links on a shaped network.

# The tester of the fixes to budgets and clients

All runs used real processes. The release before the fixes, a81cffc7, was the comparison for clients and programs.

## Finds

M3000, M3001, M3003, M3004, M3005, M3007, M3010 and M3011 are regressions. M3002, M3006, M3008 and M3009 are gaps that the fixes left. All twelve scripts showed their bug in three of three runs at 963c281a, twelve at once on three cores.

## What held

- Under one token, these all ended rightly: 48 slow Flight SQL downloads of 40 MB at once, 100 catalog queries at once, 40 loaders, 40 `braid get`, 40 `braid jobs`, a folder of 200 dependent jobs, and a load of 3,000 files with long names.
- No reservation leaked. After 130 Postgres sessions that failed, timed out or abandoned cursors and `COPY`, and 12 Flight SQL calls that were read, cancelled or abandoned, exactly 512 connections still fitted.
- `braid get` was paused, and the output of `braid sql` and `braid jobs` left unread, for 14 s beside 40 busy catalog clients. All three ended whole. Paged lists of jobs were whole and in order.
- 342 queries on three sites agreed with DuckDB: 180 `ASOF` joins, 150 filters at the edges of shortened bounds (with U+10FFFF, empty text and UUIDs), 7 windows and 5 thresholds. Six seemed to differ, since the harness dropped the empty line of a lone NULL.
- Two readers of one `WITH` entry agreed in 12 forms with ties or samples. A thirteenth, with `random()`, gave an error, and docs/sql.md rules out that function. Twenty more quoted thresholds, ranks and limits agreed with DuckDB.
- 30,000 rows of 15 types, with NULLs and rows of 900 kB, were alike over Postgres in both releases, as text and in binary.
- Ten long statements that waited for a dark site held up no other, in five forms.
- No whole value of six columns was in the ledger's files after a load, nor in the errors of 20 conversions. The node's log had it.

## Seen, and not filed

- At a site without a quorum, each catalog query with an untyped parameter now takes 4 s.
- `k = ANY('{1,5000000000}')` on an `INTEGER` now fails, where it answered. Postgres refuses it too.
- A query is refused if it has a string such as `'\x0001'` and an unrelated cast of text to `BLOB`. `'{}'` now counts towards the 32 strings of a `VALUES` list that get types.
- asyncpg still cuts 2.5 beside `datepart`, DuckDB's other name for `date_part`.
- `round(x::numeric, 2)` fails from 10^15 on, in both releases.
- `command echo` still changes `\x41` in silence. `echo` of a line with 200,000 backslashes before a digit now takes over 6 s.

## Leads not tried

- A request of over 512 KiB on a full disk, since it now needs a file.
- Reruns after a node's loss, now that more sums of floats count in fingerprints.
- Java in the sandbox, and the budget behind slow links.

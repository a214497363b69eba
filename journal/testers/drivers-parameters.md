# A short test of Postgres drivers' parameters

The tester of the clients tried 98f67953 on one real node. Time ran out after one run, so nothing was repeated, and nothing is filed. Answers were judged by hand, not against Postgres or an older release.

## What was tried

There were 70 queries through psycopg, psycopg2, asyncpg and SQLAlchemy, and 80 writes by three forms of `INSERT` and by `MERGE`. They had arrays, decimals, bytes, times and JSON. No wrong answer or changed value was found. Ten writes failed with an error, as below.

## Seen once, and not filed

These are all clear errors.

- With asyncpg, `extract(year FROM d) = $1 AND d >= make_date($1, 1, 3)` fails on `make_date(HUGEINT, ...)`. By reading, `allowFractions` (pgwire/catalog/parameters.go) widens a parameter whatever its other uses are, so this may be a regression. It was one, and has since been filed and fixed as [M3240](../bugs/M3240.md).
- With asyncpg, these do not bind: `d + $1 > DATE '...'`, `d > DATE '...' - $1`, `ts > TIMESTAMP '...' - $1`, `round(price, $1)`, and `extract(day FROM d) = $1 AND k <= $1`. Postgres may refuse the first three too.
- `INSERT ... BY NAME SELECT %s AS l` and `MERGE ... USING (SELECT %s AS v)` fail for psycopg's lists of strings, and for `[]` and `[None]` from both psycopgs. `VALUES` and a plain `INSERT ... SELECT` store them rightly.
- With psycopg, `list_column || %s` fails for a list of strings.
- `>= ALL('{0.251}')`, `= SOME('{1,2}')` and `= ANY('{0.251}'::numeric[])` fail. So does SQLAlchemy's JSON path, `#>>`.

Two values were cut in silence, as Postgres would probably have them too. asyncpg's 1.5 counted as 1 in `k * $1` on an integer. Beside a `DATE`, an untyped string and asyncpg's datetime lost their time of day.

## Not tried

Flight SQL, dbt, JDBC, pgx, downloads, attached files, stores, file formats, changes of type, several sites, and all faults.

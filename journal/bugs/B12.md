# B12: `current_user` is "duckdb" in a job, and UNPIVOT shows braid's rewriting of the clock

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/postgres.md ("In a job, `current_user` and `current_schema()` give DuckDB's answers") and journal/planner.md ("A column that reads the clock and has no alias is misnamed under UNPIVOT").
No document admits either. In one psql session `SELECT current_user` gives `admin`, but `SELECT count(*) FROM t WHERE owner = current_user` gives 0 of 30 rows, since the job sees `duckdb`.
`current_schema()` is `main` there, and `current_database()` is `memory`. A filter on the user is a common idiom of BI tools. Under UNPIVOT, `current_date` without an alias gives the
value `CAST(CAST('2027-…' AS TIMESTAMP) AS DATE)` where DuckDB gives `current_date`; that one is rare. Only internal/serve/pgwire/catalog/translate.go:17 knows these functions.
Fix them at submission as the clock is fixed, or refuse them as `current_setting` is. Give a rewritten reading of the clock its first name as an alias.
Reproduced 2 of 2 times with B12_current_user_is_duckdb_in_a_job.py.

## The fix

`current_user`, its synonyms and `current_database()` are fixed at submission, as the clock is (see E3). `current_schema` is refused in a job. A column that is rewritten keeps its first name as an alias.

## What it cost

A job that reads `current_schema` is refused, where it got `main`.

## The test

`TestAJobKnowsItsUser` and `TestReadingsKeepTheirColumnsNames` in `internal/plan`, which failed without the fix.

## Attempts to break it

See [E3](E3.md): `user.upper()` still gave DuckDB's user in a job, and so did `session_user()` for a Postgres client.

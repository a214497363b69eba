# E3: A column or alias named current_date, current_time or localtime is replaced by the clock

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "Its answer is DuckDB's". In DuckDB these words read the clock only if no column or alias in scope has the name. Braid asks instead whether any *table* of the query has such a column. So in
`SELECT current_date - previous FROM (SELECT day AS current_date, lag(day) ... AS previous ...)` it puts today's date, even if the name is quoted, or is a view's column. `... AS localtime ORDER BY localtime DESC LIMIT 1` gives the wrong
row. The other way round, one table with such a column leaves the clock unfixed in the whole query, and each task reads its own time. Analysts do write `AS current_date` beside `previous_date`.

Cause: internal/plan/syntax/clock.go:83. Fix: leave the words in the SQL and fix the clock beneath them, for example by macros of the clock functions in each task's session. The quick way is to refuse a bare clock word in any query that also has an alias or column of that name.

Evidence: reproduced 3 of 3 times with E3_clock_takes_columns.py (five cases).

## The fix

If anything in a query or its tables could give a column such a name, DuckDB is asked which words read the clock (`plan/readings.go`). It binds the query while the clock's functions are hidden by macros that
cannot be bound: once for the whole query, and then for each word with the others taken out. Where that gives no answer, the query is refused.

## What it cost

Planning such a query binds it once more, and once for each word that is in doubt.

## The test

`TestWordsAreColumnsWhereDuckDBTakesThemSo` in `internal/plan`, which failed without the fix.

## Attempts to break it

An independent reader tried such words as tables' aliases, structs, keys of USING, lambdas' parameters and names from PIVOT and UNPIVOT, and all were right. Two things were not, and are fixed:

- A word before a method, as in `current_date.strftime('%d')` or `user.upper()`, was not fixed at all. Each task read its own clock, and the user was `duckdb`.
- Queries that a node answers for Postgres clients still guessed from aliases. DuckDB now decides there too, and its own functions for the session are hidden by braid's.

`TestWordsAreColumnsWhereDuckDBTakesThemSo` has new cases, and `internal/serve/pgwire/catalog` has `TestAWordIsAColumnOnlyWhereOneHasItsName`. Both failed before.

# W17: JDBC finds no table by an escaped name

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer, from the catalog; plain use. Promise 39a; docs/analysts.md lists `DatabaseMetaData`.

`getTables` and `getColumns` take patterns, so a tool that wants `sea_legs` asks for `sea\_legs`. Braid gives no table and no columns, without an error. Postgres 15 gives both.

Cause: Postgres's `LIKE` has the backslash as its escape, and DuckDB's has none. `translateNode` in pgwire/catalog/translate.go leaves it as it is. Fix: in queries on the catalog, give `LIKE`, `ILIKE` and their negations that escape. By reading, ADBC's filters and any `NOT LIKE 'pg\_%'` are wrong too.

## The fix

In a query on the catalog, `LIKE`, `ILIKE` and their negations have the backslash as their escape.

## What it cost

Nothing.

## The test

`check/bugs/W17_jdbc_finds_no_table_by_an_escaped_name.py`, which shows the bug without the fix. `TestAValueCrossesTheWireWholeOrTheStatementFails` has more forms.

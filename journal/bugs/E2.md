# E2: WITH RECURSIVE in a query changes the values of every UNION view that it reads

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: "Views and macros follow DuckDB's rules". Each view becomes an entry of the reader's own top WITH clause, and the query is printed and parsed again. If the reader has a recursive entry, the
clause is printed as `WITH RECURSIVE`, and DuckDB then takes each view whose body is a UNION for a recursive query. All its branches are cast to the **first** branch's types: 1.5 becomes 2, and a timestamp
becomes a date and merges with others. The sum is 8 where DuckDB has 7.0. A UNION view with ORDER BY is refused instead. A UNION view over old and new tables, read beside a recursive calendar or
hierarchy, is ordinary SQL.

Cause: internal/plan/expand/expand.go:114 with `view`, which makes the view's body the entry's own node. Fix: wrap each body as `SELECT * FROM (body)`, or put the views in a WITH clause of their own around the query.

Evidence: reproduced 3 of 3 times with E2_recursive_query_changes_views.py.

## The fix

A view whose body is a set operation is wrapped in `SELECT * FROM (...)`, which DuckDB never takes for a recursive query.

## What it cost

Nothing.

## The test

The case "a recursive reader does not change a view" of `TestAnswersAreDuckDBs`, which failed without the fix.

## Attempts to break it

An independent reader read, beside a recursive entry, a UNION in a table macro, in a view's own WITH, in brackets under ORDER BY and LIMIT, and BY NAME with a list of columns. Each kept its types.

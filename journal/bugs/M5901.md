# M5901: A Python call that a query names once runs twice for a row, so the output has rows that fail its own filter.

Kind: wrong answer
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A job takes one value of a Python function for each row" (check/promises.md, 166). journal/python-functions.md names aliases and `CASE f(x) WHEN` as cases that it has ended.

`draw` returns a random number below 20, and the table has 6,000 rows. Each count should be 0, and is 0 with the call in a subquery of its own. It repeated 3 times in 3.

| Query | What it gave |
|---|---|
| `SELECT draw(id) AS y ... WHERE kind = 0 OR y < 5` | 921 rows that pass neither condition |
| `SELECT draw(id) AS y ... WHERE y IN (SELECT ...)` | 956 rows whose `y` is not in the list |
| `SELECT draw(id) AS y, k FROM events, chosen WHERE y = k` | 1,132 rows with `y <> k` |
| `SELECT draw(id) AS y, row_number() OVER (PARTITION BY kind ORDER BY y) AS n ... QUALIFY n = 1` | 5 of 5 rows that do not have their group's least `y` |
| `CASE WHEN kind > 0 THEN nullif(draw(id), 3) END` | 216 rows with 3 |
| `CASE draw(id) % 2 WHEN 0 THEN 'a' WHEN 1 THEN 'b' END`, in another `CASE`'s `ELSE` | 1,205 rows with neither |

By hand, `draw(id) AS y, sum(y) OVER (PARTITION BY id)` differed from `y` in 8,546 of 9,000 rows.

## The cause

The cause (read, not traced): the binder copies an alias's expression to each use, and `nullif` and `CASE x WHEN` repeat their operand. `shareCalls` in internal/plan/rewrite/python.go joins equal calls again only through a chain of filters and select lists, and only outside a guard. `repeatsCalls` counts the query's calls after the copying.

## The fix

None yet. The finder proposed this. Give each written call an identity when it is bound, and compute it once as a column, under the union of its uses' guards. Refuse a plan in which one identity is evaluated twice.

## The test

`check/bugs/M5901_python_call_that_is_written_once_runs_twice_for_a_row.py`.

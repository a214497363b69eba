# M5909: `if(c, a, f(x))` calls a Python function on the rows that the condition keeps from it.

Kind: other promise
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Other promise: a job fails that should not. Plain use. "A call inside a `CASE` still gets only the rows of its branch" (journal/python-functions.md), and `if` is the same expression in DuckDB and in Spark.

`sum(if(k = 0, 0, share(k)))` fails with the handler's `ZeroDivisionError`. The same `CASE` gives 175, and so does `if` around a division in SQL. It repeated 3 times in 3.
docs/sql.md allows braid to evaluate an expression on more rows than DuckDB, and advises `CASE`, so this is minor.

## The cause

`Guards` in internal/plan/rel/python.go lists `CASE`, `AND`, `OR`, `coalesce` and `try`, and not `if`, so the call becomes a column below it.

## The fix

None yet. The finder proposed this. Turn `if` and DuckDB's other conditional macros into `CASE` when binding.

## The test

`check/bugs/M5909_if_does_not_keep_rows_from_a_python_function.py`.

# M2745: The guards against DuckDB's bugs make right queries fail: PIVOT with `approx_quantile`, and `count(orders.*) AS orders ... ORDER BY orders`.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

These queries are now refused:

- `PIVOT ... USING approx_quantile(amount, 0.5)` and `USING min(note)::TIMESTAMP`, with "Pivot expression must contain exactly one aggregate, but 4 were found".
- `SELECT count(orders.*) AS orders ... LEFT JOIN orders ... ORDER BY orders`, and any such count beside a column that is named as its table.
- In a zone, `date_diff('day', t, NULL)` beside another `date_diff` of instants, since `date_trunc` cannot bind the NULL.

It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

Braid runs DuckDB's SQL, and a rewrite keeps a query's meaning.

## The cause

`capQuantiles` and `keepLastWords` in internal/plan/workaround repeat their operand, which a PIVOT does not allow. `markRows` takes any word that equals the table's name for the whole row. `countLocalDays` wraps an untyped NULL.

## The fix

In a PIVOT's USING, `approx_quantile` becomes the exact `quantile_disc`, and a cast of a call's result is not checked for PM. Naming the operand once through a lambda was tried, but DuckDB allows no lambda there.
An alias or a column of the table's name wins over the table, as in DuckDB. A `date_diff` of a NULL literal is left as it is.
A PIVOT's columns also keep the names that they take from a rewritten aggregate.

## What it cost

In a PIVOT, `approx_quantile` holds all of a cell's values. The unchecked cast is part of [M2616](M2616.md).

## The test

`check/bugs/M2745_rewrites_break_pivot_and_count.py`, and the PIVOTs in `TestKnownBugsOfDuckDB`.

# M654: A string is rounded beside a decimal of 38 digits

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. With a sum of 0.25, `sum(price) = ANY($1)` was true of '0.251', and `greatest(sum(price), $1)` gave 0.25. The string was given its exact type, but DuckDB's common type of that and `DECIMAL(38,2)` has two places. The check of the plan passed over strings that had a type.

## The fix

Such queries have their plans checked too. One is refused if DuckDB has added a conversion that takes places from a decimal, and one of the query's strings needs them.

## What it cost

These queries are refused, where Postgres answers them. A query with a decimal parameter that has a fraction is planned once more, and is refused if its plan cannot be read, as when it also has the literal `1e400`.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, its case of 38 digits, seen to fail without the fix. It also has twelve sound queries that must be answered.

## Attempts to break it

A tester who did not write the fix sent some 50 forms of query with a fractional parameter through psycopg to a real node, before and after it. None was seen to round the parameter, and arithmetic and comparisons with a sum were answered as before. But a parameter that only filters rows can have a query refused, as in `SELECT coalesce(sum(k), 0.000) FROM t WHERE k > $1` (M846).

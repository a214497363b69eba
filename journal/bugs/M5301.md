# M5301: A transaction's INSERT puts its values in the wrong columns if the table is replaced before COMMIT.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with two sessions. "A finished job gives DuckDB's answer" (docs/guarantees.md). An `INSERT` that names its columns must fill those.

One session sends `INSERT INTO parcels (kg, price) VALUES (1, 100)` in a transaction. Another replaces the table with one that has the same columns in another order, as a dbt run or `to_sql(if_exists="replace")` may.
The first commits without an error, and the table has kg = 100 and price = 1. It should have kg = 1, or the commit should fail. It repeated 3 times in 3.

## The cause

`change.statement` in `internal/serve/pgwire/change.go` writes `INSERT INTO t SELECT * ...` with no list of columns. The rows have the order and the types that the table had at the transaction's first statement, and nothing checks them again.
By reading, a long `COPY` with autocommit goes the same way.

## The fix

A transaction sends the identity of the table that it was built on, as the API's `expected_table`. The node refuses the statement if the name means another table, and the write that records the job proves that look current. That covers inserts, `COPY`, `DELETE`, `TRUNCATE`, drops and replacements.

## What it cost

Of two transactions that replace one table at once, the later now fails. A job's record has a new field.

## The test

`check/bugs/M5301_transaction_puts_values_in_the_wrong_columns.py`. Also `TestTransactions/replaced` in `internal/serve/pgwire`.

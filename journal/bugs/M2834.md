# M2834: An open Postgres connection rounds `price >= '0.251'` to 0.25, if the table has just been made or replaced at another site

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

Three sites lie 300 ms apart, nothing fails, and each has a connection that stays open, as in a pool. One site makes a table with a `DECIMAL(10, 2)` column. Once that has ended, the connections count the rows with `price >= $1`, for the text `0.251`.
Those at other sites count the row of 0.25 too. A moment later the same query is right.

## The promise

`price >= '0.251'` is compared exactly (docs/clients.md), and a query sees every statement that had ended, at any site, when it was submitted (promise 19b).

## The cause

Once `caughtUp` is set, `localQuery` (pgwire/query.go) takes the columns from the nearest voter, which may be behind. If that lacks the table, `kindsOneByOne` and `refuseRounding` take the error for the user's, and let the query through. The job is then bound on the current catalog, and DuckDB rounds the string.
The same holds if the voter has older types, and for bytes in hex and inferred parameters. The fix of [Z7](Z7.md) covers only queries that read no table.

## The fix

The current catalog is read whenever a parameter's or a string's type is inferred, and whenever a query or its views have a string that could be rounded.

A view that has only just gained such a string at another site can still escape the check for that moment. Closing that would cost every query a round trip.

## What it cost

Such a query takes one or two more round trips to the ledger's leader.

## The test

`check/bugs/M2834_rounding_check_goes_by_an_old_catalog.py`, which shows the bug without the fix.

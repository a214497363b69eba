# M3009: A query that waits for a late load still cuts a list's values, or a time's nanoseconds, to the column's old type

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

`k = ANY($1)` with psycopg's `['2027-01-04 12:00:00']` waits for a seal while `k` is a `DATE`. The late load widens it to `TIMESTAMP`, and the query misses the row of noon. `['0.1']` likewise misses its row when `REAL` becomes `DOUBLE`.
An untyped time with an offset loses its nanoseconds when `TIMESTAMP` becomes `TIMESTAMP_NS`. Sent again, each query is right. It showed in every run, and in a81cffc7 too.

## The promise

A finished job gives DuckDB's answer over all of its input (docs/guarantees.md), whether or not it had to wait.

## The cause

The job's SQL keeps a cast to the type that was inferred at submission. The fix of [M2836](M2836.md), in `Kind.For` (pgwire/value/literal.go), covers only a single value beside a `DATE`.

## The fix

A query or a cursor whose parameters' types were inferred from tables infers them again once it has run. If they differ, it sends no rows, and gives the error that makes drivers prepare it again. That is too late for a write, which is [M2860](M2860.md).

## What it cost

One more read of the catalog for each such query.

## The test

`check/bugs/M3009_waiting_query_cuts_lists_and_nanoseconds.py` plays it on real processes.

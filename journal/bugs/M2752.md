# M2752: `least` ignores COLLATE, unless the query also takes the least of two intervals.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

`'apple' COLLATE nocase < 'Pear'` is true, but `least` of the two gives `Pear`, on every run. In a query that also has a `least` of intervals, the collation is obeyed. It is no regression, since 66e960da ignores the collation too.

## The promise

Braid avoids or refuses what DuckDB is known to answer wrongly.

## The cause

DuckDB's `least` appears to compare bytes. `aggregateLeast` in internal/plan/workaround mends that only by chance.

## The fix

`aggregateLeast` also applies when the query mentions a collation.

## What it cost

In such a query, each `least` and `greatest` builds a list for each row. The time was not measured.

## The test

`check/bugs/M2752_least_ignores_collate.py`, and `TestRewritesKeepAQuerysMeaning`.

# M3002: psycopg's list of strings is still read as text if it reaches `contains` through a column list, `VALUES`, a subquery or `if`

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

With the list `['ab', 'c']`, `WITH wanted(codes) AS (SELECT $1) ... WHERE contains(codes, k)` also matches the rows `a` and `b`. So do `(VALUES ($1)) wanted(codes)`, `contains((SELECT $1), k)`, `if(..., $1, NULL)` and `nullif($1, ...)`. It showed in every run, and in a81cffc7 too.

## The promise

Such a list is refused, since it could also be text (docs/clients.md).

## The cause

`openToLists` (pgwire/catalog/text_or_list.go), the fix of [M2822](M2822.md), follows a parameter only through `CASE`, `coalesce` and an `AS` alias.

## The fix

The search also follows a list of column names, a scalar subquery, and the functions that give one of their arguments. It does not follow a column that is renamed twice.

## What it cost

Nothing.

## The test

`check/bugs/M3002_list_parameter_is_text_behind_a_column_list.py` plays it on real processes.

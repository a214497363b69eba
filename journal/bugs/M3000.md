# M3000: A cast of a subquery's parameter or string changes that value for its other readers, so a stored instant loses its offset

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

`SELECT x::timestamp, x::timestamptz FROM (SELECT $1) v(x)`, with the untyped text `2027-01-02 10:00:00+02`, stores 10:00 UTC in place of 08:00.
It needs no parameter: `SELECT x::int, x FROM (SELECT '1.0') v(x)` gives the integer 1 for the text, and `try_cast(x AS int)` of `'1.5'` is refused. It showed in every run. This is a regression, and a81cffc7 is right.

## The promise

A finished job gives DuckDB's answer (docs/guarantees.md), for the values that the client sent.

## The cause

`castSelected` (pgwire/catalog/parameters.go), from the fix of [M2832](M2832.md), is meant for `INSERT ... SELECT $1`. But it matches any subquery with a list of column names, and it moves the first cast that it finds, even a `try_cast`, whatever else reads the column. The value is then written in that type.

## The fix

The cast is moved only in the wrapper that an insert builds, and only to a parameter that has no alias and no other use.

## What it cost

Nothing.

## The test

`check/bugs/M3000_one_cast_changes_a_selected_value_for_its_other_readers.py` plays it on real processes.

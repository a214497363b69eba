# M2446: `MERGE` still drops the sign of a zero inside a list

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fix for M2232 found it.

## How it showed

`WHEN MATCHED THEN UPDATE SET v = s.v` changes `[1.0]` to `[0.0]`, though the source has `[-0.0]`. DuckDB stores `[-0.0]`. It showed in every run. A plain `DOUBLE` keeps its sign, which is the control, and so does a list in an inserted row.

## The promise

A statement gives what DuckDB gives. docs/sql.md lets an update skip an equal value, but the old value here is not equal.

## The cause

This was not traced. It is probably that of [M2190](M2190.md), since the fix for M2232 still passes the new value through an aggregate.

## The fix

DuckDB's own `any_value` keeps a nested value as a sort key, in which both zeros are one. So a new value that nests a float now passes through `list(v)[1]`.

## What it cost

Such a column's new values are not combined before they cross the links. A row seldom has more than one.

## The test

`check/bugs/M2446_merge_drops_the_sign_of_a_zero_in_a_list.py`, which shows the bug without the fix.

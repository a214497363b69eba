# M2446: `MERGE` still drops the sign of a zero inside a list

Kind: wrong answer
Status: open

## Who found it

The tester of the fix for M2232 found it.

## How it showed

`WHEN MATCHED THEN UPDATE SET v = s.v` changes `[1.0]` to `[0.0]`, though the source has `[-0.0]`. DuckDB stores `[-0.0]`. It showed in every run. A plain `DOUBLE` keeps its sign, which is the control, and so does a list in an inserted row.

## The promise

A statement gives what DuckDB gives. docs/sql.md lets an update skip an equal value, but the old value here is not equal.

## The cause

This was not traced. It is probably that of [M2190](M2190.md), since the fix for M2232 still passes the new value through an aggregate.

## The proposed fix

Mend M2190, or carry a nested value through the grouping in a form that keeps its bits.

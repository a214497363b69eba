# M2232: A MERGE that sets a column from its own value turns -0.0 into 0.0

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it with random statements, compared with DuckDB (seeds 10 and 72).

## How it showed

`WHEN MATCHED THEN UPDATE SET x = t.x` stores 0.0 where the row had -0.0, also inside a list or a struct. A value from the source keeps its sign. It showed every time.
The two values are equal, so this changes only their text and such functions as `signbit` and `atan2`.

## The promise

A table ends up as DuckDB's would (promise 19i). docs/sql.md says that an update stores `-0.0`.

## The cause

This was not traced. In `oneOutcomeEach` in `internal/plan/dml/change.go`, the old value and the new are both keys of a `GROUP BY`, which may give any equal value for a key.
`first(new)` is meant to keep the exact one, and seems not to when the two are the same column.

## The proposed fix

Group by the spelling of a new value and by its hash, and never by the value itself.

## The fix

The statement takes `any_value` of a new value in place of `first`. The guess above was wrong: a fix that followed it changed nothing. The cause is that of [M2190](M2190.md).

## What it cost

Nothing for a plain float. [M2446](M2446.md) has the rest of the fix, for floats inside lists and structs.

## The test

`check/bugs/M2232_merge_drops_the_sign_of_a_zero.py`, which shows the bug without the fix.

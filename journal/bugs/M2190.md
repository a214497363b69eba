# M2190: `first` turns -0.0 into 0.0

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who traced [M2232](M2232.md) found it. The planner computes `first(x)` as `any_value({v: x})`, so that a NULL can be the first.
DuckDB seems to keep a nested value as a sort key, in which both zeros are one. So a `MERGE` probably still loses the sign of a zero inside a list or a struct.

## The fix

The guess was right. A float now has its sign in a field of its own in that struct (`packed` in `rel/aggregate.go`). `last`, `arg_min`, `arg_max` and `first(x ORDER BY ...)` had the same fault.
A zero inside a list or a struct still loses its sign in these aggregates, as it does in DuckDB. That is part of [M2616](M2616.md).

## What it cost

One boolean for each key, where such an aggregate gives a float.

## The test

`TestAnAggregateThatPicksARowKeepsTheSignOfAZero` in `internal/plan`, and the script in `check/bugs`.

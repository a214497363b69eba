# M255: An EXISTS and some functions still fail on rows that a join has dropped

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found by attempts to break [M7](M7.md). No answer is wrong. There were three causes.

- Some expressions passed for safe and are not: a pattern, unit or length from a column where the other argument is a constant; `round` to tens; the division of an interval; and numbers that no one DECIMAL holds.
- `try()` lets some kinds of error through: an unknown time zone, a unit or period that does not fit, and a LIKE pattern that ends with its escape character.
- An EXISTS or NOT EXISTS with a cast in its condition was moved below the join.

## The fix

The first are now tried twice, and the second only above the join (`rel/failing.go`). An EXISTS whose condition may fail stays above the joins (`rewrite/joins.go`).

## What it cost

The rows that the last two would have dropped go through the join first, and skip no splits.

## The test

`TestNoKindOfConditionFailsOnRowsThatAJoinHasDropped` in `internal/plan`, in which 14 conditions failed without the fix.

## Attempts to break it

An independent reader ran 14 more queries at two sites against DuckDB 2.0.1: casts under IN, NOT IN, ANY, a correlated aggregate, an EXISTS under OR and two at once; and a unit from a column in an inner or outer join's
condition, in its key, and beside a subquery. All were equal. A constant that cannot be cast still fails above an empty join, which is [no broken promise](../strict-binder.md#casts-that-duckdb-never-computes).

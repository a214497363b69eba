# M256: try() does not catch the error of an expression that is repeated

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found by `TestMutatedQueries`, with seed 31013. `SELECT try(s::INT + k), try(x::INT) FROM (SELECT *, s AS x FROM t)` failed on a bad cast. DuckDB computes a repeated expression once, and so outside both calls of `try`.
Plain DuckDB answers, since it does not see that `x` is `s`; braid's planner does.

## The fix

A task whose SQL has a user's `try()` runs without that optimizer (`kernel/engine.go`).

## What it cost

Such a task computes a repeated expression each time.

## The test

`TestTryCatchesTheErrorOfAnExpressionThatIsRepeated` in `internal/plan`, which failed without the fix.

## Attempts to break it

An independent reader repeated a cast within `try()` in aggregates, a group's key and a window, and tried one in a lambda, at two sites. All four queries equalled DuckDB 2.0.1.

# M2095: An inner join with an empty side fails on the cast of its key

Kind: broken promise
Status: a limit

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931043 at `3b6c1c28`.
An inner join's key compares text with a number, and a constant filter empties its other side. Braid fails on the cast, and DuckDB answers.

## What was tried

No fix was tried. With `try_cast`, the answer equals DuckDB's.

## Why it is a limit

It is a case of [M933](M933.md), which has the argument.

## The test

`check/bugs/testdata/internal/plan/bug_M2095_test.go` is expected to fail.

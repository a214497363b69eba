# M2094: A semi join with an empty side fails on the cast of its key

Kind: broken promise
Status: a limit

## How it showed, and its cause

The comparison of mutated queries with DuckDB found it, in seed 931194 at `3b6c1c28`.
A `SEMI JOIN` compares text with a number. In the reproduction, an `ANY` over no rows empties its other side. Braid fails on the cast, and DuckDB answers.

## What was tried

No fix was tried. With `try_cast`, the answer equals DuckDB's.

## Why it is a limit

It is a case of [M933](M933.md), which has the argument.

## The test

`check/bugs/testdata/internal/plan/bug_M2094_test.go` is expected to fail.

# Y20: A nested decimal is rounded to a `FLOAT`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 60. In one load, a field that is `FLOAT` in one file and `DECIMAL(5,2)` in another becomes `FLOAT`, and 913.01 is stored as 913.010009765625. As a column it becomes `DOUBLE`.
Cause: `widenFloats` in `internal/kernel/infer.go` looks only at whole columns, and the check by casting back rounds the error away. Fix: descend into nested types.

## The fix

`widenFloats` pairs the types part by part, at any depth.

## What it cost

Such a field takes eight bytes for four.

## The test

`TestOneLoadUnitesTypesWithoutChangingAValue` and the seeded `TestTheSameFilesGiveTheSameTableInOneLoadOrSeveral` in `internal/run/load`, and the script in `check/bugs`.

# Y30: A NULL hour stands for every hour of its day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a. Site b has only the first of yesterday's hours, and site a has all. If b also has `hour=__HIVE_DEFAULT_PARTITION__`, as Spark and pyarrow write for one row without an hour,
the job finishes without b's other hours, and with no warning.
Cause: `period.Parse` reads that name as the whole day, and `history.has` in `internal/await/late.go` takes any overlap for having an hour. `hour=24` does the same.
Fix: a name that has the hour's column, and no hour in it, covers none.

## The fix

A partition that has the hour's column and no hour counts as empty, at a site that has real hours (`withoutUntimed` in `await/history.go`).

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y30_null_hour_stands_for_every_hour.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await`.

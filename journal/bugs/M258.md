# M258: A date after the year 294,246 fails a filter though a join has dropped its row

Kind: broken promise
Status: a limit

## How it showed, and its cause

Found by an attempt to break [M7](M7.md). A filter that compares a DATE with a timestamp, or casts it to one, counts as unable to fail, and so is tried below the joins that it was written above. But a DATE holds more years than
a timestamp, so a row with `999999-12-31` fails the job. No answer is wrong, and `9999-12-31` does no harm.

## What was tried

Every comparison of a DATE that is not constant with a timestamp, and every such cast, was counted as one that may fail, in `areAlike` and `holdsAll` of `rel/failing.go`. The reproduction then passed. It was undone for three reasons.

- It changes the plans of the commonest filters. With it, `explain` no longer showed `transitive-predicates` for `day >= TIMESTAMP '2027-01-04'` above a subquery that joins on `day`. A filter that does not reach a table skips none of its splits,
  and does not narrow the dates that the job waits for.
- `TestAConditionThatCannotFailIsTriedOnlyOnce` demands the opposite, and failed. The package's other tests passed; the fuzzers were not run.
- It is not enough, since `date_trunc('month', day)` fails on such a date too.

A column's least and greatest values could tell the planner that no such date is there, but it has them only as guesses. Plain DuckDB turns a single comparison with a constant TIMESTAMP into one of dates, so that one does not fail.

A second attempt tried such a condition under `try()` below the joins, and again above them, only where the DATE is not compared with constants: in a cast, `date_trunc`, `coalesce`, or beside a timestamp column.
That passed `TestAConditionThatCannotFailIsTriedOnlyOnce`, and mended four of six failing forms, the reproduction's among them. `day < now()` and `day IN (TIMESTAMP ...)` still failed, and they are the forms that are carried across joins.
It was not kept. It also put under `try()` a join's own `day > v.since`, where DuckDB could no longer see a range join, and `date_trunc('month', day) = ...`. Both are common, and neither failed in that trial.

## Why it is a limit

It is a clear failure with a remedy, and no answer is wrong. Both fixes slow common filters, or keep them from narrowing what a job waits for. [sql.md](../../docs/sql.md#where-two-right-answers-can-differ) states it.

## The test

`check/bugs/M258_far_date_fails_on_dropped_rows.py`, which is expected to fail.

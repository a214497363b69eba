# M2442: A failed night still cannot be retried after the next night, if the day is not the first partition column

Kind: other promise
Status: fixed

## Who found it

The tester of the fix for M2401 found it.

## How it showed

A table is partitioned by `(store, day)`, and each night overwrites its own day for 24 stores. One night fails on a bad row, and the next succeeds. The retry of the first fails with "a statement that was submitted later has written to table ...". It showed in every run, with no fault. It succeeds with 12 stores, and with the order `(day, store)`, which is the control. The error advises a new request id, but no retry by a scheduler can succeed.

## The promise

docs/sql.md says that a retried write fails if it would replace the rows of a later statement, or adds rows to a partition that one has replaced. Neither is so here. See also promise 19h.

## The cause

`abridged`, in `internal/ledger/segment_order.go`, always cuts off the last column. Here that is the day, so the later night counts as having replaced every day of every store.

## The proposed fix

Drop the column with the most distinct values first. `selectorsMeet` already compares names by the columns that both have.

## The fix

A list that is too long loses whichever column leaves the fewest names.

## What it cost

Nothing.

## The test

`check/bugs/M2442_retry_is_refused_if_the_day_is_not_the_first_partition_column.py`, which shows the bug without the fix.

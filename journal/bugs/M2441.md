# M2441: A `DELETE` of other rows ends the mark of a partial table, which then answers without the missing site and without a warning

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fix for M2200 found it.

## How it showed

A night is inserted with `--allow-partial`, without site b. `DELETE FROM daily WHERE k IN (3, 4)` then takes out the rows that site a had that night. A count of the rows of site b on that day now gives 0, with exit code 0 and no warning. It showed in every run, with no fault. If the `DELETE` leaves one row, the answer is marked, which is the control.

Two more cases showed in a table partitioned by `(day, region)`, and are not in the script: `DELETE ... WHERE region = 0`, and a dynamic overwrite of region 0 alone. Each ends the mark, though it is region 1 that is missing.

## The promise

Promises 6b and 39d, and docs/late-data.md: everything that is computed from a partial result is marked. The journal of M2200 states the rule that ends a mark, but not that it can leave a short answer unmarked.

## The cause

`partialWrites.after`, in `internal/ledger/segment_partial.go`, ends a mark when the partitions in `Until` have been emptied or overwritten. Those are the partitions of the rows that the statement had. The missing rows may lie elsewhere, and need not pass the filter of the `DELETE`.

## The fix

A mark now ends only if the missing rows are certain to have been written, or to be unwanted (`clearedBy` in `ledger/segment_write.go`).

- An overwrite clears the partitions that it replaces, and `TRUNCATE` all. A `DELETE` clears some only if its condition reads nothing but partition columns (`Write.DeletesBy`). An `UPDATE` or a `MERGE` clears none.
- A mark ends when all of `Within` is cleared.
- A partial `INSERT` that named no partition is also made good when the same query has overwritten the partitions that it wrote to.

We first thought of accepting any overwrite that had read the missing input in full. But an overwrite of region 0 alone reads all of that input too. We also thought of widening the written partitions to their dates, which fails for a day on which only the late site had rows.

The same query can still mean other rows, if it reads the clock or a staging table. Such a query ends a mark only by overwriting all the partitions of the partial one.

## What it cost

After a partial `MERGE`, `UPDATE` or `DELETE`, only overwriting the whole table ends the mark. After a partial `INSERT` without a partition, an overwrite with other SQL no longer does.

## The test

`TestOnlyItsOwnQueryMakesAPartialInsertGood` and `TestADeleteEndsAMarkOnlyIfItWouldHaveTakenTheMissingRows` in `internal/ledger`, and `TestADeleteNamesItsColumnsOnlyIfItTakesWholePartitions` in `internal/plan/dml`. The script of M2441 in `check/bugs`, which shows the bug without the fix.

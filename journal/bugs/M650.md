# M650: Nanoseconds in a Delta table's file are rounded, even into the next day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. In a table that was converted from a file with nanoseconds, 2020-01-04 23:59:59.9999999 read as 2020-01-05 00:00:00, where delta-rs gives 23:59:59.999999. The log's bounds then did not hold. Braid brought the file's type to the table's with a cast, which rounds.

## The fix

The nanoseconds are cut off, at any depth, for timestamps with and without a zone. Before 1970 that also gives the earlier microsecond, as delta-rs was seen to.

## What it cost

Such a column goes through text, which is slower than a cast. That was not measured. Other columns are read as before.

## The test

`TestNanosecondsInATablesFileAreCutAndNotRounded` in `internal/kernel`, seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix attached a converted Delta table on a real node. Nine values, with some before 1970 and near the type's ends, were cut rightly in a column, a list and a struct, and a filter found one. A file whose own nanoseconds have a zone fails the job with a clear error, as it did before (M849). Iceberg and the speed were not tried.

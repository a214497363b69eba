# M510: A date beyond the last TIMESTAMP becomes unreadable when a later load widens it

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M351](M351.md) found it. The date 300000-01-01 was loaded, a later load made its column a `TIMESTAMP`, and jobs that read it failed. No bounds showed the date: it lay in a STRUCT, or below a bound of infinity.
Reading the code showed a third way: the bounds of a load's splits were merged as text, so 9999-12-31 hid it. The tester also found it in an attached Delta table, which is [M551](M551.md).

## The fix

A nested column that holds a year from 290,000 on gets statistics that say so (`farDates` in `kernel/stats.go`), and they stop its dates from widening. Other nested dates widen as before. A DATE with a bound of infinity no longer widens, and merged bounds keep the farthest year.

## What it cost

A `DATE` column that holds infinity cannot become a `TIMESTAMP`: the load is refused, or jobs fail on an attached table, with that reason. A nested column with dates is read once more, as text, when it is loaded or listed; that was not timed.
The protocol's `ColumnStats` gains `inexact`, within version 8. Rows from before the fix have no such statistics, which is part of M551.

## The test

`TestADateBeyondTheLastTimestampStaysReadable` in `internal/run/attach`, `TestWideningChangesNoStoredValue` in `internal/ledger` and `TestMergedBoundsKeepTheFarthestYears` in `internal/base/splitlist`, which failed without the fix. The tester's script then showed only the Delta table.

## Attempts to break it

An independent tester put far dates in lists, maps, deeper structs, beside 9999-12-31 and -infinity, and before Christ, on a real node. Each later load of a `TIMESTAMP` was refused and the date stayed readable, while a nested 9999-12-31 still widened.
But text such as `0004711-01-02` before the date in the same value hides it, and the date is then unreadable (M600).

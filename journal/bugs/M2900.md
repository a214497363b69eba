# M2900: Without a residency rule, every site has each load's least and greatest number

Kind: security
Status: fixed

## How it showed, and its cause

This is what the fix of [M2366](M2366.md) left. Site a loads two account numbers as integers, and both are in the ledger's files at b, as the column's bounds.

## The fix

A number's bounds keep three significant digits, as a text's keep three characters, and are rounded outwards (`roundOutwards` in `tabledb/public_bounds.go`). The load's own lists, at its site, keep the exact ones.

- A bound does not pass the next power of two, so it still casts to its type, and a change to `DOUBLE` is judged as before.
- A number that may be a Unix time from 2001 to 2039, in any unit, is rounded to a quarter of an hour. That was the objection to [rounding](../values-that-leave.md): three digits of such a time span months. An account number that looks like one shows about seven digits.
- A number that names a partition, or spells a date, stays whole.

Dates and timestamps stay exact, on purpose. Watermarks, waiting and retention are decided by them at other sites, as by the names of partitions. So the earliest and the latest date of birth in a load still leave, unless a residency rule keeps them.

## What it cost

Sites whose ids differ only after three digits no longer look apart to the planner, and a filter on such an id no longer rules out a whole load or expired rows. Loads from before the change keep their exact bounds.

## The test

`check/bugs/M2900_bounds_of_numbers_leave_their_site.py` shows the bug without the fix. `TestALoadsRecordHasOnlyTheStartOfABound` has the cases, and `TestARoundedBoundStillBoundsItsValue` 60,000 random ones.

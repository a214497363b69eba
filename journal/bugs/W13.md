# W13: After a change from months to days, a late day is not awaited, or a whole day never runs

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer, and a hang; plain use. Promises 4 and 6a; docs/table-formats.md lists "changed partition specs" as read.

Both sites change an Iceberg table from `month(ts)` to `day(ts)`. If that was in the present month, a job on a day that site b lacks finishes without b's rows, and with no warning. If it was in an earlier month, a job on a day that both sites have waits until its deadline for `ts_month=…`, named 16 times, and advises sealing that month. The second case was the script's control, which therefore failed; the control is now a table that always had days.

Cause: `history.has` in await/late.go counts a day as loaded if any partition overlaps it, as the month does. `addUnloaded` in calendar.go spells each missing day like the shortest name, which is a month's, so the filter passes it; Y1 has that cause too. Fix: once a site has finer partitions inside a coarse one, go by the finer; and spell missing periods in the newest layout. By reading, `day` to `hour` and loaded folders share both mistakes.

## The fix

A partition with finer ones inside stands only for the time before the first of those (`findCover`). A layout that no site uses any longer makes up no period after its successor began.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/W13_old_month_partition_hides_a_late_day.py`, which showed the bug before the fix.

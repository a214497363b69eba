# M1222: A second date that sometimes equals the first hides a missing hour or night

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A table lay in `due=.../made=.../hour=...`, and some rows were due on the day on which they were made. One site lacked an hour. On real nodes a job finished with 89 of 90 rows, although `made` had been declared.

In `due=2027-01-04/made=2027-01-04/hour=6`, `made` seems to repeat the day of an hour, as `year=2027` does beside a date. One such partition put both columns into the table's one date. So the table went by `due`, nobody was asked to declare,
and a declaration of `made` was accepted and changed nothing. `dt=.../year=.../month=.../day=...` with two different dates lost a whole night in the same way, since the second date's year and month were taken for the first's.

## The fix

Columns that disagree with the date in any one partition are not a part of it (`period.ColumnsOf`). They then make a second date, by the usual rule.

## What it cost

A table with one odd partition, such as `month=2026-12/day=2027-01-01`, has two dates, and is asked to declare one. A policy of retention keeps the columns that it stored, until `braid retain` is run again.

## The test

`TestADateThatSometimesEqualsTheOtherIsStillASecondDate` in `internal/decide/await`, which fails without the fix.

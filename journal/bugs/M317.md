# M317: A condition on an Iceberg table's time that reads several lists of constants is refused

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M265](M265.md), in one process, and caused by it. The scan took up to 31 rows of each joined list, and those multiply. With a list of hours and one of minutes, asking about 1,000 days
had not ended after 25 s. With four lists and two weeks, the planner ran out of memory.

## The fix

The scan takes 31 rows of all the lists together. The two lists now take 1.6 s.

## What it cost

A day that no site has, and that only a later combination of rows names, is not awaited. That is part of [M290](M290.md).

## The test

`TestAConditionOnIcebergsTimeMayReadSeveralListsOfConstants` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader has only read the change, and found nothing.

An independent tester then attached Iceberg tables on real nodes, on a very busy machine. Queries with two and with four lists answered in 7 s on 14 days, and in 12 to 20 s on 365.
While no site had yesterday, a job waited if it joined a list of two dates, the last of them yesterday, with 24 hours. With three dates it finished, and was only warned: the cost above takes no more than that.

## Since then

That code and its tests were replaced by a rule: see [two dates](../two-dates.md), and [the tests that took over](../changed-tests/two-dates.md).

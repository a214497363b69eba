# Y31: A site that has the date only as a column is not awaited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6a. One site has `day=` folders. Another loads `scans-2027-01-07.csv` with a `day` column, which is accepted without a word. When it is late, jobs finish without it, and with no warning,
though braid has the bounds of its days. To the letter it "has no date before that one".
Cause: `owes` in `internal/await/late.go` excuses a site without dated partitions, unless it is declared.
Fix: refuse such a load without `--append`, as `checkNesting` does within a site; or warn in each job.

## The fix

Such a site owes days like any other. Each of its loads shows the first and the last day in its rows (`boundingDays` in `ledger/nights.go`).

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y31_site_without_folders_is_not_awaited.py`, which showed the bug before the fix.

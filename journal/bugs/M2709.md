# M2709: A range of numbered weeks over New Year waits for the seals of weeks 54 to 100

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table is sealed by `yw`, and has loaded and sealed 202651, 202652, 202653 and 202701. `WHERE yw BETWEEN 202651 AND 202701` waits with "site a has not sealed yw=202654 and 46 more partitions".
Likewise `batch BETWEEN 0 AND 3` waits for a seal of `batch=0` in a table that began with 1, though a site owes no date before its first.
This is a regression of b48bdc05: 66e960da answers both at once.
It showed every time, with `check/bugs/M2709_range_of_weeks_names_weeks_that_cannot_exist.py`.

## The promise

Promise 6. The wait follows the letter of docs/waiting.md, "a lower and an upper bound on whole numbers", but a whole table's rolling report stops each January until every site seals 47 weeks that cannot exist.

## The cause

`sequenceOf` in `internal/plan/partitions.go` takes a column for a sequence as soon as any two of its values are consecutive.

## The fix, and what it leaves

Numbers that begin with a year are no sequence, so a range of them needs only the begun ones. A range of batches that begins below the first still names those numbers: seal them once.

## The test

The script, and its control.

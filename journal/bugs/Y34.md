# Y34: `--seal-by` silences the warning of a skipped day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 6 and 6d. A table has `year=/month=/day=`, and one day was neither loaded nor sealed anywhere. Undeclared, `WHERE make_date(year, month, day) = …` warns. Declared with `--seal-by`,
it gives 0 rows with no wait and no warning, and a range over that day is short. The warning that no site has yesterday goes too. L8 says that such filters name no seal, but not that the warnings are lost.
Cause: `askAboutDates` in `internal/driver/late.go` asks for `Doubts` only if `SealBy` is empty.
Fix: under seals, treat each skipped period of `Doubts` as named, and wait for its seals.

## The fix

A skipped day is owed, with or without `--seal-by`. The remedy spells its seal by the declared columns. The remaining warnings are given under seals too.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y34_seal_by_silences_the_warning_of_a_skipped_day.py`, which showed the bug before the fix. See also `cmd/braid/testdata/owing.txtar`.

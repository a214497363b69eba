# M2353: A job on a day that every site skipped finishes without it, with only a warning

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L7.
A job on two days waits while the second is missing. Once the third is loaded, the same job finishes with the first day's rows and exit code 0. Braid takes a later day for a sign that the skipped one will never come.
By [the rules](../../docs/waiting.md), a date that was dropped in part, or that only removed sites had, also gets just a warning; those were not played. [Y33](Y33.md) and [Y34](Y34.md) are cases in which even the warning is missing.

## The fix

A later day no longer excuses a skipped one. A weekday that other weeks lack too is not owed, so a table without Sundays needs no seals once it has shown that.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/M2353_day_that_every_site_skipped_only_warns.py`, which showed the bug before the fix. See also `TestAPeriodThatEverySiteSkippedIsOwedIfTheTableKeepsThatBeat` and `cmd/braid/testdata/owing.txtar`.

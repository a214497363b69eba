# M2354: A job without a filter does not wait for a site's missing day if that is over 90 days from all others

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L6.
Site a has a day that site b lacks, though b has earlier and later ones. A job counts 7 of 8 rows, with no warning. Such a date is taken for a typo (`decide/await`). With a day that is 50 days from another, the job waits.

## The fix

A lone date in the past is owed by each site that began before it. The remedy names its drop as well as its seal.

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/M2354_lone_old_day_is_taken_for_a_typo.py`, which showed the bug before the fix. See also `cmd/braid/testdata/owing.txtar`.

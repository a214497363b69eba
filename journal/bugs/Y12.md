# Y12: A label that stays away for more than one period is not missed

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6d, and "A missing label does hold the job". An hourly table has no `region=us` for all of yesterday. `WHERE day = yesterday AND region = 'us'` gives 0 rows, with no warning.
A daily table waits, but only on the first night: on the second it also gives 0 in silence, and a job over several days has no warning of the gap.
Cause: `filling` and `Doubts` in `internal/await` look only at the newest needed period, and `missingLabels` wants the label in each of the three before it.
Fix: judge every needed period, by the periods before the label's gap began.

## The fix

A label that is a habit is owed in every later period, until three in a row are sealed without it (`await/habits.go`).

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y12_label_that_stays_away_is_not_missed.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await` and `TestALabelIsOwedUntilThreeDaysInARowAreSealedWithoutIt`.

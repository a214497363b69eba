# Y13: A numbered depot is no label

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 4 and 6d. With `day=…/depot=north`, a job on a late depot waits. With `depot=12`, it gives 0 rows and no warning; no document says that labels must begin with a letter.
`trunk=north` fails too, since the column's name contains "run"; by reading, so do `maritime_zone` and `consolidated`.
Cause: `Parse` in `internal/period/period.go` keeps a term only if it matches `word`, and its column does not match `aboutTime`, which has no word boundaries.
Fix: give `missingLabels` every term, since it drops those that do not come night after night, such as `batch=17`. `mayHaveRowsFor` must not excuse a site by such terms.

## The fix

The values of any column that is no date may be a habit. Their history decides, and not their spelling (`await/habits.go`).

## What it cost

[The rule's entry](../owing-by-default.md) has its costs, and what it cannot see.

## The test

`check/bugs/Y13_numbered_depot_is_no_label.py`, which showed the bug before the fix. See also `TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed` in `internal/decide/await` and `cmd/braid/testdata/owing.txtar`.

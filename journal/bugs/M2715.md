# M2715: With `--seal-by day,region`, a job with an open filter finishes without a region that is neither loaded nor sealed

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table is declared with `--seal-by day,region`, and six days have `eu` and `us` loaded and sealed. Yesterday has only `eu` loaded and sealed.
A job with `day >= <yesterday>`, or without a filter, finishes without `us`, with no warning. The same table without any declaration waits, so requiring seals makes it less safe. With `day = <yesterday>` the job waits.
This is no regression, but a case that b48bdc05 missed.
It shows every time, with `check/bugs/M2715_seal_of_one_label_stands_for_the_day.py`.

## The promise

docs/waiting.md: "A site must deliver its usual labels and hours on every date that it has not sealed." docs/known-issues.md offers `--seal-by` as the way to be certain.

## The cause

`askAboutDates` in `internal/run/driver/late_dates.go` skips `noteLabels` for any table with `SealBy`. Also, `parseAll` reads the seal `day=X/region=eu` as one of all day X, so there is no gap and no warning.

## The fix

A seal that names labels covers only those (`history.hasSealedLabel`), and missing labels now hold jobs in any table whose seals have a date. A day that has such a seal and no rows owes its other labels too.

## What it cost

With `--seal-by day,region`, a region that closes must be sealed for three more days, as in a table without a declaration.

## The test

`check/bugs/M2715_seal_of_one_label_stands_for_the_day.py`, which shows the bug without the fix. `TestASealOfOneLabelSaysNothingOfAnother` in `internal/decide/await` has the other cases.

# M2702: A job answers 0 for a folder that a site delivers every day, if another of its labels' values come and go

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A site has `day=/region=/customer=` for eight days. The customers `acme` and `bolt` are in both regions every day, and one more customer differs from day to day. The last day lacks `region=us/customer=acme`.
A job that asks for just that folder counts 0 rows, with exit code 0 and no warning. A job on the whole day has no warning either.
This is a regression of b48bdc05: at 66e960da the first job waits, and the second warns.
It showed every time, with `check/bugs/M2702_usual_combination_of_labels_is_not_awaited.py`.

## The promise

Promise 6a. docs/waiting.md says of values that come and go: "A job then waits only if all that it would read of the site's last date is a label that was there just before."

## The cause

`missingLabels` in `internal/decide/await/habits.go` judges an unsteady column alone, and throws away the gaps of combinations unless those are steady. The day has `region=us`, and has `customer=acme` in `eu`, so neither column has a gap.

## The fix, and what it leaves

The combination of all columns that hold words is judged too. Its gaps hold a job that would read nothing else, and warn others.

## The test

The script, and its control.

# M2701: A job answers without a usual label's rows, and without a warning, if the label's column is named like `price_bucket`

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A site loads CSV folders `day=.../price_bucket=low` and `high` for five days, and then only `low`. `WHERE day = <that day> AND price_bucket = 'high'` counts 0 rows, with exit code 0 and no warning. A job on the whole day has no warning either.
This is a regression of b48bdc05: at 66e960da the first job waits, and the second warns.
It showed every time, with `check/bugs/M2701_label_named_bucket_is_not_awaited.py`.

## The promise

Promise 6a, and "Usual hours and labels" in docs/waiting.md, which excepts only NULLs and Iceberg's buckets.

## The cause

`labeller.of` in `internal/decide/await/habits.go` leaves out every column whose name contains `_bucket`, such as `age_bucket`, `s3_bucket` or `source_bucket_name`.

## The fix, and what it leaves

Only numbers in a column whose name ends in `_bucket` are left out.

## The test

The script, and its control.

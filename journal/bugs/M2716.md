# M2716: A job on a missing hour before 10 answers 0 in silence, if the hours are text without a leading zero

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table has `day=/hour=2`, `8` and `16`, with `--type hour=VARCHAR`. Yesterday lacks `hour=8`. `WHERE day = <yesterday> AND hour = '8'` counts 0 rows, with exit code 0 and no warning.
This is no regression: 66e960da does the same.
It showed every time, with `check/bugs/M2716_unpadded_hour_as_text_is_not_awaited.py`.

## The promise

Promise 6a, and docs/waiting.md: a filter that has both bounds and matches nothing that is loaded always needs its gap.

## The cause

Go has no layout for an hour without padding, so `Period.At` in `internal/base/period/period.go` makes up `hour=08`, which the filter rules out. Months, days and minutes have both layouts.

## The fix, and what it leaves

`At` leaves the zero out if the hour that it copies has none.

## The test

The script, and its control.

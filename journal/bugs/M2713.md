# M2713: In a table that is sealed by batch or week, a day without rows holds jobs for ever, and no seal ends the wait

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table has `day=/batch=`, is declared with `--seal-by batch`, and has all six batches loaded and sealed. One day in their middle was a holiday.
`SELECT count(*)` waits with "site a has not loaded day=2027-01-06". The status says to run `braid seal scans batch=0 ... batch=5`, which are sealed already. That succeeds and changes nothing.
`braid seal scans day=2027-01-06` is refused, since the table is sealed by batch. So no seal ends the wait, and it does not pass with time.
It is the same with `week=52/day=...` under `--seal-by week`, and `year=/month=/day=` under `--seal-by month`.
This is a regression of b48bdc05: 66e960da answers at once. An upgrade stops the jobs without a filter on any such table that has a holiday in its history.
It showed every time, with `check/bugs/M2713_no_seal_ends_the_wait_for_a_holiday.py`.

## The promise

Promise 6, and docs/waiting.md: `braid status` names a remedy.

## The cause

Skipped days are now owed under seals too. `historyOf` in `internal/decide/await/history.go` keeps only the seals that parse as a period. `sealsFor` in `internal/run/driver/late_dates.go` fills the seal's columns with begun values, and so names seals that cannot count.

## The fix, and what it leaves

If a table's seals have no date, a day that all sites passed over gives a warning, since nothing could end a wait. A day that only one site lacks still has no seal in such a table.

## The test

The script, and its control.

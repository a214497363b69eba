# M2705: Every job on a quarterly table waits for the months between its quarters

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table has `month=2025-03`, `2025-06` and so on to `2026-12`. `SELECT count(*)` without a filter waits with "site a has not loaded month=2025-04 and 13 more partitions". It is the same with two sites.
The seals that the status names end the wait, but each site needs two more in every quarter.
This is a regression of b48bdc05: 66e960da answers at once, without a warning.
It showed every time, with `check/bugs/M2705_quarterly_table_waits_for_the_months_between.py`.

## The promise

docs/waiting.md: a filter without both bounds needs a gap only if the table "seldom has gaps: fewer than three, or one for every ten dates". This one has seven gaps between eight dates.

## The cause

`findSteadiness` in `internal/decide/await/need.go` counts only the days that are `isOnBeat`. With a step of over 31 days none is, so the table is steady. `needSkipped` then skips `isOnBeat` for periods longer than a day, and needs every month.

## The fix, and what it leaves

Missing months are expected only if the table's step is one month.

## The test

The script, and its control.

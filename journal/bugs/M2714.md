# M2714: A few rows from after midnight hold a whole night's jobs, which wait for today's other labels

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A site exports `day=/region=` just after midnight. Every day up to yesterday is whole, and one row of today has come with them, in `region=eu`.
A job without a filter, or with `day >= ...`, waits with "site a has loaded only part of day=<today>, without its usual region=us". That comes with the next night's export, long after the job's six hours, and that export has early rows of its own.
The status advises `braid seal scans day=<today>`, which would shut out all of today's rows.
This is a regression of b48bdc05: 66e960da answers at once, with a warning.
It showed every time, with `check/bugs/M2714_row_after_midnight_holds_the_night.py`.

## The promise

The wait follows the letter of "Usual hours and labels" in docs/waiting.md. But the night is whole, the same job ran before, and the named remedy costs a day's data. journal/owing-by-default.md says that an ordinary night must run unattended.

## The cause

`holds` in `internal/decide/await/late.go` lets a habit hold an open filter as soon as the period has begun, unless the label's name matches `growsByDay`.

## The fix, and what it leaves

A missing label of a period that is not over only warns a job without an upper bound. For a daily table east of UTC that lasts until UTC's midnight, so its night's jobs should name their day.

## The test

The script, and its control.

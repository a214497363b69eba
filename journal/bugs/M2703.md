# M2703: In an hourly table, a job answers 0 for a label that every hour has had since the day before yesterday

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

An hourly table has five days of `region=eu`. `region=us` joined on the third day, and is in 71 hours in a row. The newest hour has only `eu` so far.
A job for that hour and `region = 'us'` counts 0 rows, with exit code 0 and no warning. A job on the whole day has no warning either.
This is a regression of b48bdc05: at 66e960da the first job waits, and the second warns.
It showed every time, with `check/bugs/M2703_young_label_in_hours_is_not_awaited.py`.

## The promise

Promise 6a, and docs/waiting.md: a label is usual "once the site has had it on three days in a row". Even one that is not usual gives a wait or a warning if the site had it just before.

## The cause

Once a site has three days, `gapsBy` in `internal/decide/await/habits.go` compares each time of day only with itself. At 23:00 the label has a run of two, so it makes no gap at all. The hours just before are never looked at.

## The fix, and what it leaves

A site's newest hour is also compared with the hours just before it (`justBroken`).

## The test

The script, and its control.

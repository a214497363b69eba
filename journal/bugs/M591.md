# M591: An extra hour that is dropped at all sites leaves no sign

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked [M500](M500.md)'s fix found it. Two sites load once a day, and both made an extra run at `hour=15`. That hour was dropped at all sites, and only one loaded it again. A job on the day counted three of four rows, without a warning.
The drop was taken for one of a whole date, which every site owes again once any has it. But a site that loads once a day is excused an hour if it has another of that day.

## The fix

A selector that is finer than a day names only a part of a date, so its drop leaves a setback (`takesWholeDate`).

## What it cost

After an hour or a minute is dropped for good at all sites, jobs on it are warned until the sites seal it, in hourly tables too. No format or protocol has changed.

## The test

`TestADropAtAllSitesOfAnythingButWholeDatesIsRemembered` in `internal/ledger` has three new cases that were seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

An independent tester reran the case on three real sites, and also with folders such as `ts=...T15:00:00` and `year=/month=/day=/hour=`. Each job was warned while one site lacked the dropped hour, and no longer once both had loaded it again.
After the oldest hour was dropped for good, jobs whose filter covered it were warned, which is the cost above.

# M2706: A site without date folders holds every night's jobs although it has loaded, if the others have `year=/month=/day=`

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

For three nights, site a loads `year=/month=/day=` folders, and site b loads one file with those three columns. A job then waits with "site b has not loaded year=2027/month=1/day=8", though b has loaded just that day.
It is the same beside folders such as `month=2026-12`, or `day=2027-01-08 00:00:00` as pandas writes them. No load at b can end the wait, though the status says that it will. A seal does, but each night needs one.
This is a regression of b48bdc05: 66e960da answers at once, with all rows.
It showed every time, with `check/bugs/M2706_site_without_folders_holds_every_night.py`.

## The promise

docs/waiting.md: "A site without date folders shows only the first and the last day in each load's rows, by the column that other sites' folders have."

## The cause

`boundingDays` in `internal/ledger/nights.go` parses each column's bounds alone, and keeps only periods of exactly one day.

## The fix, and what it leaves

A load's bounds are read by all the columns of the date, and may be months or midnights. A load in which two of those columns vary still shows no date, and needs a seal.

## The test

The script, and its control.

# M547: Without the times of its loads, a table whose nights reach unevenly hides a skipped one

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M506](M506.md) found it by attacking that fix, in one process. A table in `due=.../made=...` is attached, or was loaded all at once. Each night brings its own day and one or two more, so some nights reach no farther than the one before.
A site has skipped a night weeks ago, and has every `due` from the nights around it. A job that does not filter on `made` finishes without that night.
By reading, the same holds where nights look back and no site's newest night has rows of its own day.

## What was tried

The times of the loads settle it after a few nights (M506), and so does a first date that is well in the future ([M291](M291.md)). [M546](M546.md) settles it for nights that look back and fall short.
What remains has the very partitions of a sound table: cohorts that live for two or three days, or orders with their dates of delivery. No site owes those, so to wait would hold every job on such a table until an operator sealed the dates that a site never had.
Only a declaration of which date comes with the nights could tell the two apart.

## The fix

A site owes the values of both dates until `braid declare --date` names one. See [two dates](../two-dates.md).

## The test

`TestAnotherDateNeverHidesAMissingNight` in `internal/decide/await` has this table as "unevenly far ahead, attached". `check/bugs/M547_second_date_hides_a_skipped_night.py` plays it on real nodes, and fails at 571efa79.

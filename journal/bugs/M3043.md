# M3043: In an hourly table, the seal of one quiet region lets jobs run without the other region's whole day

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A table has `day=/hour=/region=` folders and `--seal-by day,region`. Six days have both regions. Of yesterday, region eu has no rows and is sealed, and region us is neither loaded nor sealed.
`SELECT count(*) WHERE day >= yesterday` gives 0, with no wait and no warning. A query without a filter is silent too. A table without hours waits.
It showed in every run, and on a81cffc7 too, so the fix of [M2715](M2715.md) has left this case.

## The promise

Promise 6a, and docs/waiting.md: "a seal covers one region, so a site must also load or seal each of its usual regions."

## The cause

`onlySealed` (decide/await/history.go) passes over a seal whose period is longer than the site's loaded ones. The seal still counts as the site's delivery of every hour of that day.

## The fix

A day's seal without rows stands for the hours of the site's last day with rows, so each of those owes its other labels.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3043_one_regions_seal_stands_for_a_day_of_hours.py`, which shows the bug without the fix.

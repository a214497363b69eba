# M3222: Jobs wait for weekends in a table of working days, once it keeps less than two weeks

Kind: broken promise
Status: fixed

## Who found it

The tester of the core.

## How it showed

A table has six weeks of Mondays to Fridays, and a job on the last seven dates runs. After `braid retain --days 9` the same job waits for Saturday and Sunday, "which no site has loaded though later ones have come", until it fails.
It takes no fault, and showed in every run, with 9 days at one site and 10 at two. With 28 it runs. A nightly job over the last week then needs every weekend sealed at every site, which it did not before.

## The promise

docs/waiting.md: a filter with both bounds needs a gap "unless that weekday is missing in other weeks too, and never loaded within four weeks". The table's weeks showed that, and docs/retention.md does not say that a policy changes what jobs wait for. A sound night no longer runs unattended.

## The cause

`isDayOfRest` (decide/await/habits.go) needs another week with loaded days on both sides of that weekday, and `Calendar.hasDay` knows only the days that the table has now.

## The fix

`Calendar.hasDay` counts the days that have expired, apart from those that were passed over and may never have had rows.

## The test

`TestExpiryDoesNotChangeWhichKeptDaysAreOwed`, and `check/bugs/M3222_weekends_are_awaited_in_a_table_that_keeps_a_week.py`.

# M2710: A job up to yesterday finishes without a late site's yesterday, and without a warning, once another site has begun today

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

Two sites have 20 days up to the day before yesterday, with three holidays among them. Neither has loaded yesterday. Site a has loaded the first file of today, and site b nothing more.
`WHERE day <= <yesterday>` and `WHERE day < current_date` finish without yesterday, with exit code 0 and no warning. Without a's file of today, they wait for both sites.

| The table's history | 66e960da | Now |
|---|---|---|
| Three gaps in fewer than 30 days | Waits for b | Finishes in silence |
| One day, so that this is its second night | Waits for b | Finishes in silence |
| Month ends; the filter names the late one by `IN` or `BETWEEN`, beside one that is loaded | Waits for b | Finishes in silence |
| No gap, but both sites lack the last three days | Waits for b | Finishes with a warning |

This is a regression of b48bdc05.
It showed every time, with `check/bugs/M2710_another_sites_later_day_excuses_a_late_site.py`.

## The promise

Promise 6a, and docs/waiting.md: a filter with an upper bound needs "each matching date up to tomorrow in UTC, even if no site has it yet", and "a later date does not excuse an earlier one". The exceptions are for dates that every site skipped, but b has skipped nothing. It is late.

## The cause

`needOf` in `internal/decide/await/need.go` splits the unloaded periods at `c.reached`, which is how far any one site has come. All before that go to `needSkipped`, which lets them go for every site unless the table is steady and not in a pause. The old code asked `hasGoneOn` for each site.

## The fix, and what it leaves

Under a filter with an upper bound, a site that has nothing later owes every period that is due, whatever other sites have.

## The test

The script, and its control.

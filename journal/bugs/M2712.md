# M2712: Jobs without a filter wait for hours that have not begun, on an attached table that sites in two eastern zones name by local hours

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

Sites at UTC+9 and UTC+4 attach folders `day=/hour=` in their local time. Each has every hour that is over, for five days. At 12:05 UTC, `SELECT count(*)` waits for the second site's hours 16 to 20, the last of which ends in five hours.
The seal that the status names would say that those hours are complete. In a loaded table of the same shape, `--time-zone` with either site's zone did not end the wait.
With only the first site, `WHERE day = current_date` on such a table waits for the rest of the day.
This is a regression of b48bdc05: 66e960da answers each of these at once.
It showed every time, with `check/bugs/M2712_attached_hours_east_of_utc_always_wait.py`.

## The promise

docs/waiting.md: an hour goes "by the site's latest loads, or for a new table by UTC+14". This table is not new, and by the code it stays so for ever.

## The cause

`clockOf` in `internal/decide/await/history.go` takes UTC+14 unless the table is `nightly`. That needs arrival times, which attached and replaced partitions never have. `n.ahead` then makes the site owe every hour that another site has.

## The fix, and what it leaves

A filter without an upper bound needs an hour ahead of UTC only if it is over by the lead that the site's loads have shown. A job on today in an attached table still needs `--time-zone`.

## The test

The script, and its control.

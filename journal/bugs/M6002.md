# M6002: With hourly folders in local time, a job without an upper bound waits for hours that have not begun at a western site.

Kind: crash or hang
Status: open

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. Plain use. The brief's sites are spread over the world. docs/waiting.md: a date needs the hours "that the site usually has". This is M2712 again, west of UTC.

Two sites name their folders `day=/hour=` by local time, at UTC+1 and UTC-7. Each has loaded every hour that is over. At 14:48 by the western clock, `SELECT count(*)` waits: "site b has not loaded day=2027-01-10/hour=14 and 7 more partitions". The last of those ends over seven hours later, which is past the default deadline.
By reading, that is so at every time of day, so each dbt test on such a source or its staging view fails each night. `--time-zone` does not help. `braid tables` calls the site late.
The printed remedy is to seal those eight coming hours, and a sealed partition refuses its loads. Two sites east of UTC get their answer at once. It repeated 2 times in 2, and once by hand.

## The cause

`needOf` in internal/decide/await/need.go needs each loaded hour that has begun by UTC, and lets a site's own clock count only if it is ahead.

## The fix

None yet. The finder proposed this. An hour is owed only once it is over by that site's own clock, on either side of UTC. Never advise a seal of a time that has not come.

## The test

`check/bugs/M6002_jobs_without_a_bound_wait_for_a_western_sites_coming_hours.py`.

# M5405: Retiring a busy site fails a running job, which the manual says restarts on the same input.

Kind: other promise
Status: open

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Other promise. Plain use: a site is drained to an heir and removed while a job runs, and a correction is loaded elsewhere. "Jobs that still use the site then restart on the same input" (docs/maintenance.md), and "Running jobs keep their input" (docs/reloading.md).

A running job reads ten loads that site c has confirmed and not yet published. Site a replaces its own rows, and c is drained to b and removed. The job fails with "it had to start again on newer input, but rows or a column of table t that it had pinned have been dropped, replaced or have expired meanwhile". If c had published those loads before the submission, the same job gives its 600,040 rows. By reading, the job takes in later loads if nothing was replaced, and a nightly expiry fails it too. It repeated 2 times in 2.

## The cause

`followMoves` and `handedOver` in run/driver/reread.go. An heir has a cut's loads only in a later version, so the table is marked `Outdated` and pinned again, and `gate.keeping` then refuses.

## The fix

None yet. The finder proposed this. The job's record has the end of its cut, so read the heir's loads whose `Positions` lie within that. Or count such a job among the drain's `Readers`, so that the removal names it.

## The test

`check/bugs/M5405_retiring_a_busy_site_fails_a_running_job.py`.

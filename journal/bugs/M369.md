# M369: After a cluster of one site has grown, the doctor passes outputs that are still at one site

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. A table was made in SQL at the only site, and two more sites joined. `braid doctor` said that no part lacked a copy. The first site was then stopped, and the table could not be read.

Outputs were checked only while a site was dark or had been removed, and then only those files that had a copy at such a site.

## The fix

The doctor, the dashboard and `braid_thin_parts` always go through the kept outputs. They and `braid status` report a file that is at one site while two may keep it. If the outputs cannot be read from the ledger, the doctor says so.

## What it cost

A node that is asked for the doctor's findings, the dashboard or the cluster's metrics keeps the records of kept outputs in memory, as it did before only during an outage. The doctor warns after a second site joins, until the copies are made.

## The test

`TestTheDoctorPassesAGrownClusterOnlyOnceItsOldOutputsAreAtTwoSites` in `internal/serve/membership`, and two new cases of `TestWhatPeopleAreToldOfAnOutage` in `internal/storage/keep`. All failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester grew one real site to three, with a made table, an empty one and a named output, and killed the first site as soon as the doctor passed. All three could be read.
On the sound cluster the doctor passed 30 times of 30 while tables were being replaced. Outputs that a rule confines to one site were not tried.

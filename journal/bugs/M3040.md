# M3040: Once an old day is deleted from a loader's folder, jobs warn of expired rows that their filters exclude

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to jobs and waiting.

## How it showed

A table keeps five days, and its loader is given the same folder every night. A job with `ts >= yesterday` has no warning. The folder's oldest day, which has expired, is then deleted, as any clean-up does.
After the next load the same job warns that "some rows ... have expired and were not read, though the job's filters do not rule them out". Every skipped file had been loaded before. Nothing ends the warning.
It showed in every run. This is a regression from the fix of [M2500](M2500.md), and a81cffc7 gives no warning.
An upgrade alone causes it too: with a cluster of a81cffc7 and a folder that had lost nothing, the first load after the upgrade began the warning.

## The promise

A job whose filters exclude the expired rows by any column's bounds runs as usual (docs/retention.md). A sound night has no false warnings.

## The cause

`neverRead` (ledger/retention_counts.go) compares one sum of all the files that have ever expired at the site with that of the files which this load skips. They differ for any subset, so all the days become `PassedOver`, and their bounds are lost for good.
The sum also leaves out what expired under disk format 10, so it differs for every growing folder after an upgrade.

## The fix

The table counts each site's expired files for its newest 40 such days, and compares day by day. An older day counts as known if it has expired and lies in the site's history.

## What it cost

About 200 bytes for each site. A new file of such an older day goes unnoticed, and a site with several loaders of growing folders still gets the warning.

## The test

`check/bugs/M3040_pruned_folder_makes_every_job_warn_of_expired_rows.py`, which shows the bug without the fix.

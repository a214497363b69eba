# M330: A revert at a site that told late of a load fails a running job, though no load is owed to it

Kind: broken promise
Status: open, a race

## How it showed, and its cause

Seed 9311 of the recorded check showed it, and the tester who ran that repeated it for 16 of 16 jobs. A load of one partition fails at a site that is cut off. A job on another partition pins the table, and the site reverts an earlier replacement of that one as it comes back.
The job starts again and fails with a reason, against promise 5. It gives no wrong answer. The revert must come before the job's driver has heard from the site.

By reading, `Table.Overlooked` takes the revert for a load that the job has missed, and since [M325](M325.md) its rows count as rivals of the pinned ones. It is akin to [M581](M581.md).

## What was tried

No fix has been tried. A revert is never a delayed load, so both could pass over it.

## The test

`check/bugs/M330_revert_at_a_late_site_fails_a_running_job.py`, which is expected to fail.

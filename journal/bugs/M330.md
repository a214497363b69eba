# M330: A revert at a site that told late of a load fails a running job, though no load is owed to it

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9311 of the recorded check showed it, and the tester who ran that repeated it for 16 of 16 jobs. A load of one partition fails at a site that is cut off. A job on another partition pins the table, and the site reverts an earlier replacement of that one as it comes back.
The job starts again and fails with a reason, against promise 5. It gives no wrong answer. The revert must come before the job's driver has heard from the site.

A revert commits a load without rows, which remembers the reverted files. `Table.Overlooked` took that for a load that the job had missed, and since [M325](M325.md) it also counted as a correction of the pinned rows.

## The fix

Both pass over that load (`Load.notesRevert`). The job reads what it had pinned, as it does through any other revert.

## What it cost

Nothing.

## The test

`TestARevertAtASiteThatToldLateIsNoLoadThatAJobHasMissed` in `internal/run/driver`, both halves of which failed without the fix. `check/bugs/M330_revert_at_a_late_site_fails_a_running_job.py` now passes. Seed 9311 was not played again.

## Attempts to break it

On three real sites, a job started again for a load that had failed at a cut-off site. That site reverted a replacement of pinned rows while it waited, and after the repeat the job gave its pinned rows plus the late load's.
The other tester who ran that only read the case of a revert that comes before the site's answer. Nothing was found.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.

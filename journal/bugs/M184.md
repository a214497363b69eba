# M184: In a cluster of one site, a lead's death starts a job's running time afresh

Kind: broken promise
Status: fixed

## How it showed, and its cause

[limits.md](../limits.md) admitted it. The count was in the memory of the leads and the driver, which with one site are one process. So a runaway job could outlast its `--max-time`.

## The fix

The memo that two nodes save for each job has the count. With one site it is saved again whenever that has grown by 5 s and by a sixteenth (`lead/restart.go`).

## What it cost

A field in a saved memo, in wire version 7, and some 80 more unsynced writes in a job's first hour.

## The test

`TestALoneSitesNewLeadKnowsForHowLongAJobHasRun` fails without the fix.

A deadline that passes during a takeover was tried beside this. A job with a deadline of 4 s had its driver killed, its driver paused, and another site's lead killed, each after 2.5 s. It finished late all three times, as it should.

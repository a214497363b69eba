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

## Attempts to break it

An independent reader ran an endless job with a limit of 40 s at a lone site of three nodes. After 28 s its lead was killed, and in another run every node, for 3 s. It failed after 47 s and 48 s.
A sound job with a limit of 30 s finished although the whole site was down for 40 s. With the fix undone, its test failed.

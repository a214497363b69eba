# M2191: A job that had waited started again and again if a load of its table had ever failed

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The first full run of CI found it. The fix of [M2202](M2202.md) caused it, and it reached no release.
That fix compares a table's last failed load with the pinned version. It took the pin from the driver's first copy of the job's record, which has none if the job has waited at the gate.
So any failure, however old, looked newer than the pin, and the job started again up to 17 times. Each start also waited for loads that had begun after the job, and the test has one that never ends.

## The fix

`followUp` in `run/driver/owed.go` is given the attempt's pin.

## What it cost

Nothing.

## The test

`TestAJobWaitsForTheLoadsThatBeganBeforeIt` in `internal/node`, which ran out of time without the fix.

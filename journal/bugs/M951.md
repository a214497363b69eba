# M951: A waiting job gives no reason while a new driver takes it over

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 13001 of the recorded check failed `reports_are_true`: a job showed as waiting, with no reason, at two looks 22 s apart. Its driver had been killed before each.
A driver gave no reason until it had claimed the job and judged its input, and both need the ledger, which had no majority in between.

## The fix

A driver that has no other reason for a waiting job says that it has yet to check the input. The judge is unchanged, and the seed was not played again.

## The test

`TestAWaitingJobHasAReasonBeforeItsNewDriverHasLookedAtIt` in `internal/run/driver`.

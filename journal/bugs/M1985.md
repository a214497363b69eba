# M1985: A job that fails before its pin names a revoked output's columns

Kind: security
Status: fixed

## How it showed, and its cause

A user retried a job whose input had meanwhile been corrected to read a closed table. The job also read a SQL table, so it was planned before its pin, to choose segments.
The binder's error named a column of the closed output, and was shown, since only a pin traced the sources again.

## The fix

As in [M1984](M1984.md): a job that fails while it waits gains the present sources of its finished inputs.
Unfinished ones are left out. It cannot have been planned on those, and an unbound one would count as every table.

## The test

`TestAJobThatFailsBeforeItsPinGainsTheSourcesOfItsFinishedInputs` is in `internal/ledger`. It fails without the fix.

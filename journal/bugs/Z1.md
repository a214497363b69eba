# Z1: A restore loses rows that were loaded again, and an output whose job ran again

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who looked for the known mistakes in other places found it on real processes. After a backup, a day was dropped and loaded again, and a job ran again under its name. After a restore both failed with "every copy is gone".

[X1](X1.md) has the cause, the fix and its cost.

## The test

`TestTheNewestBackupHoldsJustTheFilesThatItNames` in `internal/ledger` covers a whole load, a partition and an output. The tester's script is in `check/bugs`.

# M2941: A failed backup on a machine whose clock is ahead stops all deletions until that time has come

Kind: other promise
Status: fixed

## Who found it, and how it showed

It was a lead from reading the code, which a test of the ledger then confirmed. It was not played on real processes.
A backup stops all deletions until it has listed its files, or for ten minutes if its node dies. With a clock that was six hours ahead, it still did so an hour later.

## The cause

The record's time was that of the node's own clock, and expiry compares it with the time that most clocks have.

## The fix

A backup compares its clock with others first. If that could not correct it, the keeper sets the time of such a record back to the present, so it goes ten minutes later.
The time of a backup that has listed its files is never set back. Clocks that were behind for a moment would otherwise end its hold.

## What it cost

A backup may ask the other sites for their clocks.

## The test

`TestABackupGoesByTheTimeThatMostClocksHave` and `TestAStalledBackupFromAClockThatIsAheadStopsDeletionsOnlyForMinutes` fail without the fix.

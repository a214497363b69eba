# M792: The forced removal of one of three sites can stop the ledger

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The project's own tests found it. `TestASiteThatIsRemovedByForceDoesNotPassForDrained` failed once on a loaded machine: after `remove c --force` the ledger never answered again, and would have needed a restore.
Two sites have one voter, so two of the three had to go, one at a time and in any order. That of b went first. The removal had just been checked against three voters, and locked c out while it had one of the two votes.

## The fix

A voter that is leaving gives up its seat before one that stays (`nextStep` in `voter/seating.go`).

## What it cost

Nothing.

## The test

`TestALeavingVoterGoesBeforeOneThatStays` in `internal/ledger/voter`. It failed without the fix. The test that showed the bug is unchanged.

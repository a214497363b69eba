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

## Attempts to break it

A second tester removed each of three one-node sites in turn on real processes, at 9937895b: by force while live, by force once killed, by force 0.2 s and 1 s after starting a drain, and after a full drain. In all 15 runs both other sites then wrote to the ledger, and a query was right. One more drain waited, rightly, for a copy of the authority's key. No jobs ran meanwhile, the ledger's leader was not looked up, and the runs were not repeated without the fix.

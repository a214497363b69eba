# M664: A drain that was undone after the backup can never be done again

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. After a restore the ledger showed a node as draining, while the nodes knew of a later undo. `braid drain` wrote nothing, since the ledger agreed with it, and waited for ever.

## The fix

A drain is decreed anew if the nodes know of a later undo (`Drain` in `membership/leave.go`).

## What it cost

Nothing.

## The test

`TestADrainThatWasUndoneAfterTheBackupCanBeginAgain` in `internal/serve/membership`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix read it and, after three restores, drained a site, repeated that and undid it, twice over. Each command ended. Nothing was found. None of those backups had a drain in it.

# M821: A detached site haunts the next table of that name

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M671](M671.md). A table ended with its only detach, and a new one of its name warned of that site's rows, and waited while the site was dark. The signs of the loss stayed, and no drop could clear them.

## The fix

They go when a detach ends a table that is not declared (`Detach` in `ledger/attach.go`). Failed loads stay owed.

## What it cost

Nothing.

## The test

`TestATableThatEndsWithItsDetachLeavesNothingToTheNextOfItsName` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the change and ran the first tester's script again, which passed. No new case was run.

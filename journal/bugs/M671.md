# M671: A site's seals outlive a detach

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. After `braid detach`, a job on a sealed day finished without that site's rows, and their load was refused as sealed. A detach ended the rows without what a drop does for them.

## The fix

A detach deletes the seals that covered its rows and notes the loss, as `drop --site` does (`Detach` in `ledger/attach.go`).

## What it cost

Whoever detaches to change a flag must seal those partitions again. Jobs on other dated tables warn until the rows are back or the dates are sealed.

## The test

`TestADetachTakesTheSealsThatCoveredItsRows` in `internal/ledger`. It failed without the fix. The tester's script then passed.

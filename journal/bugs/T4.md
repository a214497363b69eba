# T4: Of two sites, a replacement that was never confirmed deletes the confirmed table

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the ledger's faults found it on real processes. The second site's member was paused while its node ran on. A `CREATE OR REPLACE` was published at the first site, and rightly never reported.
Both sites then deleted the old rows, on the word of the first site's member. That site was lost, and the ledger that was restored at the second named only the old rows.

## The fix

While one site has most votes, `ledger.Fate` gives up a synced file only once a member at another site has the revision that it read, on disk (`ledger/fate_hold.go`; [why](../backup-holds.md)).

## What it cost

While the second site of two is down, only scratch is freed, until that site is back or removed.

## The test

`TestNoFileIsDeletedUntilTheSecondSiteKnowsThatItsOwnerIsDead` in `internal/ledger`. The tester's script is in `check/bugs`.

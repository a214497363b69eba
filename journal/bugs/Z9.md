# Z9: Of two sites, an unconfirmed job or drop deletes what the second site names

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who looked for the known mistakes in other places found it on real processes. While the second site's member was paused, a job ran again under its name, and a partition was dropped.
After a restore at that site the reported output was gone, and the table named deleted splits.

[T4](T4.md) has the cause, the fix and its cost.

## The test

`TestNoFileIsDeletedUntilTheSecondSiteKnowsThatItsOwnerIsDead` in `internal/ledger` covers both an output and a partition. The tester's script is in `check/bugs`.

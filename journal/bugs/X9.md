# X9: A restore half revives a drain that was undone

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. A backup showed a/2 as draining, which was undone afterwards. After the restore `braid nodes` showed it in service, but its neighbour's drain never ended, and nor did a load at that site.

The mesh kept the later status change and the ledger the earlier. Status changes went only from the ledger to the mesh, and each check went by one or the other. Three commands had a special case of their own for that.

## The fix

`ledger.MergeMembership` writes the mesh's later status changes to the ledger. Each lead calls it whenever either side changes, and each drain and removal calls it first (`membership/reconcile.go`). [who-belongs.md](../who-belongs.md) has the options.

## What it cost

One more read at the ledger's leader for each drain or removal request, and one for each lead at each change. If a site's heir was changed after the backup, its rows stay where they are until `drain --to` is run again.

## The test

`TestALeadGivesARestoredLedgerTheMeshsLaterStatusChanges` in `internal/serve/membership`, and `check/bugs/X9_*.py`.

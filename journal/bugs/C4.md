# C4: `remove SITE` without `--force` drops a load that was confirmed

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Removing is refused until the drain is done"; promise 31. The drain does not see the first load of a new table, and says "is drained" while that load runs. If the load then commits between the removal's check and its turn at that table, the loader is told "loaded 1,000,000 rows", the removal succeeds, and the table has 0 rows. The window is a round trip or two for each table, so seconds. Otherwise the removal only kills the load. A `drain --undo` in that window opens the same hole, by reading, since the decree is compared only after the rows have gone.

Cause: membership/obstacles.go:48 uses `Tables`, which leaves out a table without columns (ledger/table_store.go:191). membership/leave.go:102 then calls the same unconditional `ForgetSite` as `--force`. Fix: use `OpenLoads`; and without force, make each write of `ForgetSite` fail if the site has rows or the decree has changed.

Evidence: reproduced 2 of 2 times with C4_remove_drops_a_confirmed_load.py. It is a race: the load must commit before the removal comes to its table. With 40 tables the removal ran out of time (C6) and began again, and was then refused.

## The fix

The drain sees the first load of a new table. A site is now removed by one write, that of its decree, which comes before any table is changed (`ledger/leave.go`). Without `--force` it fails if the
site has rows, attached files or an open load, or if its drain has changed. Opening a load writes a key of its site, which that write guards, and itself guards the decree, so the two cannot cross.
The tables forget the site afterwards. Every lead finishes that work if the node that was asked dies.

## What it cost

A new key, `gained/<site>`, and one more read and write in the transaction that opens a load. After a forced removal there is a moment in which the site is locked out and its rows are still in
the tables; a job that is pinned then must be retried, like those that were waiting for the site.

## The test

`TestASitesRemovalAndItsFirstLoadNeverBothSucceed`, in `internal/ledger`, which was seen to fail without the fix.

A sibling: after a restore, the ledger may have rows at a site that the nodes remember as removed. `remove` now drops those only with `--force`
(`TestRowsAtASiteThatHasBeenRemovedAreGivenUpOnlyByForce`, which failed without that).

## Attempts to break it

An independent reader checked that a load, a revert and a move each first open a load at the site. Outputs had no such fence: see [M24](M24.md). The sibling above is [M23](M23.md).

# M5400: After a machine is put back from a snapshot as the manual says, its site confirms loads that never count.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Lost data. One ordinary fault: a site's only machine is put back from a snapshot. "After restoring a whole machine from a snapshot, delete its `<data>/ledger` before you start it" (docs/maintenance.md), and "No confirmed load is missed" (journal/site-ingest.md).

Site c has one node. Its machine is copied, takes ten more loads, and is put back. The operator deletes `<data>/ledger`, starts it, and loads the ten lost files again, after which the doctor passes. Five new loads then each print "loaded 1 row" and exit with 0. Three of the five are in no answer and not in `braid tables`. No job waits or warns, and the doctor says that no load waits to be published. The loss lasts until the site has made as many writes as it had made since the snapshot, so a day-old snapshot should swallow about a day of loads (inferred). Every load that is confirmed after the machine is back should count. It repeated 3 times in 3.

This is not M2306. That limit is about a disk that nobody cleans, and its remedy was followed here.

## The cause

The manual's step leaves `<data>/site-log`, which is as old as the snapshot and passes for current. The log's revisions are used again, and a load's position is its revision. `Standing.Unpublished` (ledger/sitelog/publish.go), `Publication.addLoads` and a job's cut all pass over positions up to the grant's `Published`, so they take the new loads for published, and `Trim` later deletes them.

## The fix

It is the same bug as [M5008](M5008.md). The manual's step now names `<data>/site-log` too.

It costs one write to the log when a voter starts, one read of the log for each publication, and one of the ledger's nearest member for each cut. A grant has a new field.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5400_machine_put_back_from_a_snapshot_loses_its_next_loads.py`.

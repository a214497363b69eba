# M5008: A site whose machine was restored from a snapshot confirms new loads that no job ever reads.

Kind: lost data
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Lost data. One ordinary fault: the machine of a one-node site is restored from a snapshot, just as the manual says. "A job has every load that was confirmed before its submission" (check/promises.md, 152), and "After restoring a whole machine from a snapshot, delete its `<data>/ledger` before you start it" (docs/maintenance.md).

Site b has one node. After a snapshot of its data and certificate folders it loads 15 files, which are then dropped, so that no rows go with the disk. The machine is put back, `<data>/ledger` is deleted, and the node is started.
Three new loads each exit with 0 and say "loaded 1 row". A job then counts 0 of those rows, with no warning. `braid doctor` says that b has 0 loads to publish. If only the data folder is restored, the node notices, and all three rows are counted.
By reading, every load and seal of that table is lost in this way until the log has had as many writes as it forgot. For a snapshot of last night, that is a day of loading.

This is not the limit M2306. The manual's step was taken, the loads came after the restore, and the ledger can tell the two histories apart: its grant has a position that the log has never reached.
It repeated 3 times in 3.

## The cause

The restored `<data>/site-log` passes for current, and hands out old positions again. `Tail.After(Published)` and `Publication.addLoads` (internal/ledger/tabledb) take any load at or below the grant's `Published` for published. Nothing compares the two.

## The fix

`sitelog.Log.Prove` checks that the log has every write that a grant relies on, by its position and its timeline ([the design](../logs-and-restores.md)).
It runs when a node first uses the log, whenever a publisher reads a table, and before a job's cut. A log that fails it stops, begins a new epoch, and owes its tables as a lost log does.

It costs one write to the log when a voter starts, one read of the log for each publication, and one of the ledger's nearest member for each cut. A grant has a new field.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5008_site_restored_from_a_machine_snapshot_confirms_loads_that_no_job_reads.py`.

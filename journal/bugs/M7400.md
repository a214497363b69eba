# M7400: A load that runs through a restore counts twice, or passes over files that the table no longer has.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Wrong answer. One ordinary fault: a backup is restored while a load is running. Sites go on loading while the ledger is down, and docs/backup.md stops only the nodes, so a loader outlasts the restart within its `--patience`. Promise 28: "A load is atomic and safe to repeat".

A day is dropped after the backup, and is being loaded again when the nodes are stopped. The restore brings the day back, and the load then commits and exits with 0. The table has 6,000,083 rows for 3,000,042. No job warns, and repeating the load does not mend it.

Another load is given a growing folder. It has passed over a file that was loaded after the backup. It commits after the restore, exits with 0 and says "passed over 2 files loaded before", though the table lacks one of them. Jobs finish without that day.

With the same restart and no restore, both tables are right. It repeated 3 times in 3.

## The cause

`afterRestore` in `internal/ledger/sitelog/epoch.go` judges only confirmed loads, and leaves `Tail.Open` alone. An open load's `Pending.Checked` is a version of the forgotten history. `checkStillNew` in `internal/ledger/tabledb/commit.go` compares it only with loads that came after that version, and `checkMeanwhile` looks only for later drops. All that the restore has brought back or taken away lies before it.

## The fix

The log notes where it last followed a restore. A load that was compared with the table before that point cannot commit (`LogHead.CheckNotRewound`), so its loader offers its files again.

Such a load begins again.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M7400_load_that_runs_through_a_restore_counts_twice.py`.

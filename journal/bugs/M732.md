# M732: A node's copy of a Delta checkpoint, or of a part for a Postgres client, is read unchecked

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M327](M327.md) found it among that bug's siblings. Both files were hashed as they arrived, and then read from the node's disk with no check at all. So were the JSON lines that a checkpoint is turned into.
A wrong byte could change a value that a client got, or the bounds by which jobs skip a table's file.

## The fix

DuckDB's reads of both are compared with the bytes that have the hash, as in M327 (`Pool.Spool`, `Pool.Transcribe`). The lines are hashed before they reach the disk, and again as they are parsed. If anything differs, the statement or the listing fails.

## What it cost

Each of these files is hashed once more. That was not measured.

## The test

`TestACheckpointThatTheNodesDiskHasChangedFailsTheListing` in `internal/source/lake`, and `TestAPartOrACheckpointThatTheDiskHasChangedIsNotPassedOn` in `internal/kernel`. Both were seen to fail with the fix's checks taken out.

## Attempts to break it

An independent tester looked for false alarms on a real node. A Delta table with a checkpoint was right from a folder and from a stand-in for a store, and a Postgres client got 600,000 rows with the right sum. No copy was damaged on purpose.

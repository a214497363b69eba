# M653: An old Delta log hides an Iceberg table

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. A table had been moved from Delta to Iceberg in its own folder. Braid attached it as Delta, and jobs gave the old rows for good. Of two logs, braid took the one that it thought the likelier original.

## The fix

Each listing refuses a folder that has both logs, unless the table is read as Delta and has UniForm for Iceberg. That also covers a table that is migrated, either way, after it was attached. A table in a catalog is read as before.

## What it cost

A Delta table of which XTable keeps an Iceberg copy in the same folder is refused. Each listing looks into one more folder.

## The test

`TestAFolderWithTheLogsOfTwoFormatsIsRefusedUnlessDeltaWritesBoth` in `internal/source/lake`, seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix attached four Delta folders on a real node. Those with a file, an unrelated folder or a partition column called `metadata` were read, and one with `metadata/v1.metadata.json` was refused. The code for UniForm, stores and a later migration was only read.

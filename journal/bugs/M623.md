# M623: Loading just the good file makes good a failed load whose bad file reuses a name

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A day's folder had a rewritten `latest.csv.gz`, which was cut short, and a new file. The load failed. Once the new file alone was loaded, jobs finished without the other's rows, and a seal passed.
Before any bytes are read, a loader sent only the time of a partition's newest file. So the ledger counted changed files only if the partition had no new name. It also took a file for loaded if another folder's file of that name was, so a load of `south/` that failed early could owe nothing after one of `north/`.

## The fix

The loader sends each file's path and time of change. A file is owed unless the site has loaded that name from that path since it changed (`Finding.lacked`). It is compared with its own last load, not its partition's, so a later load of other files does not hide the change.

## What it cost

A notice takes 16 bytes for each file, where it took 4: the clients' protocol gains `FoundPartition.paths` and `changed`. For a loader that sends neither, all of a partition's files count as changed when the newest was.
Loaded files that have been moved or touched count as new until the bytes are read. Jobs on their partitions wait for that long, and for a repeat if the load fails before then.
That does not wear off, since `--skip-loaded` does not record a moved file's new path. A repeat releases only the partitions that it finds, so one that has left the folder meanwhile waits for `braid forgo`. This is open as [M801](M801.md).

## The test

Two stories of `TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`: "the good file beside a rewritten one" and "a truncated file with the name of another folder's loaded one". Both were seen to fail without the fix. The tester's case was played again, and the job waited.

## Attempts to break it

Another tester ran these on real nodes, before and after the fix. No short answer was found by reading, but jobs now stay held where they did not (M801).
After a folder has been moved once, each early failure owes all its old days, and a repeat does not release one that has left the folder meanwhile.
A loaded file that was compressed in place is owed beside a bad one too, so a mended copy of that from another folder is not enough.

# M327: Damage to a task's input that is gone again before the check changes the answer

Kind: wrong answer
Status: open

The case that was seen, in which a write undoes the damage, is fixed. The bug stays open for damage that goes away with no write that the system reports.

## How it showed, and its cause

The recorded check found it, with seed 9321. A finished job had the tag `9757807e...` in one row, where `975f587e...` had been loaded. The node's files had been corrupted while its only map ran.

A task's inputs are checked after they are read, which proves what was read only if damage stays. Here it did not. On a node that the check has started itself, its fault inverts the
middle byte of a file once for each of the file's names, and a split has two, under `kept/` and `scratch/`. So the byte was wrong for a moment, DuckDB read it then, and the check found a sound file.
Parquet as DuckDB writes it has no checksums of its own.

Loading that night's files again gave a split with the same hash, and inverting its middle byte gave exactly that wrong tag, and changed no other row. Outside a test, the same happens
if a rotten copy is mended in place while a task reads it.

## The fix

Nothing of braid's writes to a file that is being read. So a task has inotify watch its inputs, from before it reads them until after it has checked them, and is done again if any was written to, under
whichever name (`store.WatchWrites`). That covers splits, pieces, parts, excerpts and copies of attached files, and the reading of a sorted file's index. The fault in the check is unchanged.

Checking before the read as well would miss damage that both comes and goes between the checks. A file's times do not tell either: a writer can put the time of modification back, and the time of change moves with each new link.

**What is still open.** If a disk garbles one read, the check usually sees the same bytes, since both come from the page cache. If that page has left the cache by then and the second read is right, the wrong rows are kept.
A change through a mapping of the file is not reported either, nor one that another machine makes to shared storage, nor any on a system without inotify or with none to spare, if the file's time stays the same. The node logs a warning when it has none to spare.
To close this, the very bytes that DuckDB is given must be checked: by a file system of braid's own inside DuckDB, or by a checked copy of each input in memory, which a task's budget would have to hold. Neither has been built.

## What it cost

A few system calls for each input of a task, which were not measured. A node takes one inotify instance, and a watch for each file that its tasks are reading. A task whose input is written to, or has its time set, is done again even if the bytes are the same.

## The test

`TestAMapWhoseSplitIsMendedBeforeTheCheckIsDoneAgain` in `internal/site` failed without the fix. `TestDamageThatIsUndoneBeforeTheCheckIsNoticed` and `TestNewHoldsAndOtherFilesAreNotTakenForWrites` in `internal/store` test the watch itself.
With a real node and the split of seed 9321, inverting that byte before a slow map and again during it gave one wrong row before the fix. After it, the map was done again and the answer was right. The whole seed was not played again.

`check/bugs/testdata/internal/site/bug_M327_test.go` changes the byte through a mapping, and is expected to fail.

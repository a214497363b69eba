# M327: Damage to a task's input that is gone again before the check changes the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The recorded check found it, with seed 9321. A finished job had the tag `9757807e...` in one row, where `975f587e...` had been loaded. The node's files had been corrupted while its only map ran.

A task's inputs are checked after they are read, which proves what was read only if damage stays. Here it did not. On a node that the check has started itself, its fault inverts the
middle byte of a file once for each of the file's names, and a split has two, under `kept/` and `scratch/`. So the byte was wrong for a moment, DuckDB read it then, and the check found a sound file.
Parquet as DuckDB writes it has no checksums of its own.

Loading that night's files again gave a split with the same hash, and inverting its middle byte gave exactly that wrong tag, and changed no other row. Outside a test, the same happens
if a rotten copy is mended in place while a task reads it.

## The fix

There were two. The first has inotify watch a task's inputs, and the task is done again if any was written to (`store.WatchWrites`). That missed damage which goes away with no write that the system reports:
a read that a disk garbles, whose page leaves the cache before the check, or a change through a mapping or on shared storage.

The second checks the very bytes that the task got (`internal/base/readsum`). Each read of an input leaves its offset, its length, the file's size and an XXH3 of its bytes. The pass that already compared the file with its hash, or with its blocks' checksums,
now takes the same checksums from the bytes that it has just found sound. If any differs, the task is done again. That covers splits, pieces, parts, excerpts, copies of attached files and the reading of a sorted file's index.
It also covers the copy that a task makes of an input that it cannot link to, which nothing had checked.

DuckDB's C interface takes no file system of a program's own. But DuckDB is linked statically, so the linker's `--wrap` sends its calls of `pread` and `read` through braid (`kernel/duck/got_linux.c`).
Only Linux's linkers have that. In a build for another system, which braid does not support, just the reads that Go makes are checked.

A sealed copy of each input in memory was considered and not built. A reduce's inputs have no bound, a map would have to read whole splits, and the memory would come out of the slot. Pinning pages has the same limits.

## What it cost

Each byte that a task reads is summed twice more, and nothing more is read from the disk. Over 20 runs each way, on a busy machine, the child's CPU time for a map of a 12 MB split went from 499 to 501 ms, for a combine from 34.9 to 36.2 ms,
and for a reduce from 72.2 to 72.5 ms. The node spent 2.4, 0.2 and 0.1 ms more on their checks. No night was timed. A task keeps 32 bytes for each run of adjacent reads.

A node takes one inotify instance, and a watch for each file that its tasks are reading. A task whose input is written to, or has its time set, is done again even if the bytes are the same.

## The test

`TestAMapThatGotAWrongByteIsDoneAgainThoughItsSplitIsSound` in `internal/run/site` changes the byte through a mapping. It was this bug's reproduction, and failed until the second fix.
`TestEveryWrongByteThatChangesATaskIsSeenInItsReads` and `TestAWrongByteAmongATablesDeletedRowsIsSeenInTheReads` in `internal/kernel` flip bits all over the inputs of four kinds of task, and so also hold each new DuckDB to reading with those two calls.
Every task that the kernel's tests run through their rig is checked for a false alarm.

`TestAMapWhoseSplitIsMendedBeforeTheCheckIsDoneAgain` failed without the first fix. With a real node and the split of seed 9321, inverting that byte before a slow map and again during it gave one wrong row before that fix, and the right answer after it.

Seed 9321 was played again with the second fix and its first options, on a very busy machine. It passed, with 56 faults and 356 outputs compared with DuckDB; whether any read was garbled in it is not known.
With no options it gave no wrong answer in 192 outputs, but the judge failed it for two jobs that had to start again after their pinned rows had been replaced. That build lacked the later fix of [M581](M581.md).

## Attempts to break it

An independent tester read the change, and looked for false alarms on a real node: a grouping, a join, windows and a union over 1.5 million rows, and a sort of 2 million that spilled. All were right, and the node logged no bad read. No read was garbled on purpose.

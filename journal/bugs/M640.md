# M640: An attached folder that is swapped by a rename gives the old rows for good

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. After `mv live old; mv new live`, jobs gave 110 where the file said 125, in 3 of 5 swaps. A file's version was its size and ctime. Renaming a folder changes no file's ctime, and two files that are written within one tick of the kernel's clock have the same.

## The fix

The version of a listed file also has its inode, which a read checks too. FUSE, SMB and 9p mounts are left as they were, since each machine may make up its own numbers there, and no node could then read what another had listed. What that leaves is [M750](M750.md).

## What it cost

One more system call or two for each file of a listing. A file that an earlier release listed keeps its version until it changes, so an upgrade reads nothing again. docs/operators.md says where the inode is left out.

## The test

`TestAFileOfTheSameSizeAndTimeInASwappedFolderIsAnotherVersion` in `internal/source/origin`, which failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

An independent tester swapped a folder four times on a real node, and each job gave the new rows. Tables that c0ecb245 had listed gave the right sums after an upgrade. Only ext4 and tmpfs were used, and no network mount.

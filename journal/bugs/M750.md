# M750: A swapped folder can still give the old rows where a file's version has no inode

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M640](M640.md) named it as what that fix leaves. On a FUSE, SMB or 9p mount, and for a file that an earlier release listed, a version is only the size and the ctime.
Two files of one name and size that were written within one tick of the clock, and change places by the renaming of a folder, then look the same. It was not played on such a mount.

## What was tried

M640's inode. On those mounts each machine may make up its own numbers, so no node could read what another had listed. A folder's own ctime changes with every file that is added, and would have all its files read again.
Only the bytes tell the two apart, and to read every attached file at every job's listing is what attaching is there to avoid. For files that an earlier release listed, a detach and a new attach end it.

## The fix

No metadata tells the two files apart, so braid does not guess. `braid attach` refuses such a mount unless it is given `--trust-times`, and jobs on an existing attachment wait with that remedy.
A file that an earlier release listed without an inode is read once more. See [attached-rows.md](../attached-rows.md).

## The test

`TestAMountWithoutInodesIsListedOnlyIfItsTimesAreTrusted` in `internal/run/attach`. The refusal, the wait after an upgrade and the flag were also played once on a real FUSE mount, made with bindfs.

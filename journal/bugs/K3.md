# K3: A backup or a fetched output that was reported as "saved" is missing after a power cut

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

check/promises.md, 36: "Nothing acknowledged is lost in a power cut." `braid backup FILE` prints "saved the ledger in FILE" and exits with 0. After a cut,
FILE does not exist. The same holds for `braid get JOB FILE` and `braid get JOB FOLDER`. The bytes were synced, but stay under a hidden name
(`.braid-backup-*`, `.braid-get-*`) that nothing points the operator to. It is rare and mild: the window is the file system's commit interval, 5 s on ext4. It matters to a script that
goes on to drop the output, or to do something risky, once the copy is confirmed.
Cause: the last rename is not followed by a sync of its folder, in client/upkeep.go:41, cmd/braid/get.go:181 and client/output.go:74.
Fix: one function for all three, which renames and then calls `client.SyncFile` on the parent folder.
Evidence: reproduced 3 of 3 times with K3_saved_backup_is_lost_in_a_power_cut.py; its control, with `sync`, passes.

## The fix

The last rename of a backup or a download is followed by a sync of its folder, and folders that were made for it are synced too (`internal/base/durable`).

## What it cost

One sync for each.

## The test

The reproduction, which cuts the power of a loop device, and `TestWhatIsReportedAsSavedIsSyncedWithItsFolder`, which reads the system calls. Both failed without the fix.

## Attempts to break it

An independent reader traced `backup`, `get` to a file and to a folder, and `user add`: each syncs, renames and then syncs the folder. On a full disk, each failed and left nothing under the name that was asked for.

The Go test failed once while it was being written, and its output was not kept. A second reader could not make it fail again: it passed 100 runs on three busy cores, and so did 2,900 further traced commands, in none of which `strace` failed.
The cause is therefore not known. The test now prints the command's error beside the trace.

A third reader looked for a race or a dependence on time, and found none. Each command syncs, renames and syncs one after another. The pattern needs only what `strace` prints as a call begins, so it does not matter if another thread cuts a line in two.
No goroutine of the test's process ends while it is locked to a thread, which would kill the traced command. The test does fail, as every test of a cluster does, if a node's log has a data race,
and at the time [M229](M229.md) was such a race as a node stopped, though only under a long `$TMPDIR`. Whether that was the failure cannot be told without its output.

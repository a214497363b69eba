# C11: When a file's name under `scratch/` goes, braid deletes its sound, synced copy

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/architecture.md, rule 6: a copy is "deleted only when the ledger says that each [owner] is dead"; scratch may be lost at any time. Every file is read through a hard link in `store/scratch`, so that folder looks as large as the whole store. An operator who is short of disk empties it on a site's running nodes. All of `kept/` is still sound, but within seconds the scrub deletes it, on all three nodes, and the site's input is gone. With the nodes stopped the same act is harmless. By reading, one read that gives EIO also deletes the file, so a hiccup of shared storage can take all copies.

Cause: store/verify.go:123 and :158 judge the reader's name, and remove the kept one. Fix: before condemning a durable file, check it under its kept names, and link it again. Move a copy that cannot be read aside until another has been made.

Evidence: reproduced 2 of 2 times with C11_sound_copy_is_deleted_with_its_scratch_name.py.

## The fix

A name under `scratch/` that has gone is linked again from `kept/`, before the file is lent or judged, and the folder is made again if that has gone too. A task that may
have missed the name fails its check, and runs again. Any other failed check now sets the copy aside: see [H10](H10.md).

## What it cost

One `lstat` when a synced file is lent to a task, and one when the loan is checked.

## The test

`TestDeletingScratchCostsNoSyncedCopy`, in `internal/storage/store`, which was seen to fail without the fix.

## Attempts to break it

An independent reader went through the store's deletions ([the audit](deletions.md)), and took both of a file's names away for a minute: see [M29](M29.md).

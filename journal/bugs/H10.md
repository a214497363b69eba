# H10: A passing read error makes every node delete its copy for good

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Rule 6 of docs/architecture.md deletes a copy only when its owner is dead; the store adds those that are corrupt. But one `EIO` from `read` counts as corruption, and the file is unlinked at once, without a second read and whether or not another copy exists.
The first error also starts a scrub at full speed. So when storage that a site's nodes share (an array, cloud volumes, NFS mounted `soft`) fails reads for a few seconds, all three copies of the site's input go, though no byte on the disks had changed.
At a site of one node, one error on one disk is enough. Errors were injected for 20 s: every kept file was deleted. The same with `ETIMEDOUT` did no harm.
Cause: `verdict` (store/verify.go) maps `EIO` to `ErrCorrupt`, and `condemn` removes the kept names.
Fix: stop offering a file that cannot be read, but keep it aside, try it again later, and delete it only once a sound copy is known. That mends C11 too.
Evidence: reproduced with H10_read_error_deletes_the_last_copy.py, which needs strace.

## The fix

A synced copy that fails a check, by a read error or by a wrong hash, is set aside (`store/aside.go`). It leaves the index, so it is offered to nobody and the
lead replaces it, but its names stay under `kept/`. It is read again, less and less often, and comes back if it is sound. It is deleted only when its owner lets go of it,
or another node of the site has just read a sound copy (`site/aside.go`); after a read error, not within ten minutes. Two siblings went with it: a failed sync of a copy
that was synced before no longer deletes it, and `store.Sound` no longer calls a file sound that it could not read for some other error.

## What it cost

A bad copy takes its space until a sound one is known, which is usually seconds. A job that needs a file while no copy can be read still fails, and says so.

## The test

`TestACopyThatFailsForAWhileIsNotOfferedAndThenComesBack`, `TestAnUnreadableCopyGoesOnlyLongAfterItIsNeedless`, `TestANewCopyServesTheOwnersOfOneThatIsSetAside` and
`TestAFailedSyncEndsNoHoldThatWasSyncedBefore`, in `internal/storage/store`. Each was seen to fail without the fix.

## Attempts to break it

An independent reader made the files absent for a minute instead of unreadable, which broke it: see [M29](M29.md). The two siblings above are [M20](M20.md) and [M21](M21.md).

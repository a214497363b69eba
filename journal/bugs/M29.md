# M29: A copy that is not found for a moment is forgotten until a restart

Kind: broken promise
Status: fixed

## How it showed, and its cause

A sibling of [H10](H10.md). While a disk is not mounted its files are absent, and not unreadable. The store ended such holds and never looked again, so the site could report sound rows as lost.

## The fix

A synced copy is set aside whatever its fault was, and tried again (`store/aside.go`).

## What it cost

A copy that has really been deleted is looked for until another is known, and for ten minutes at least.

## The test

`TestACopyThatIsNotFoundForAWhileComesBack`, in `internal/storage/store`. It was seen to fail without the fix.

## Attempts to break it

An independent reader renamed the stores' folders on all three nodes of a site. A job waited until its deadline. Once the folders were back, the next job had every row, and no node had been restarted.

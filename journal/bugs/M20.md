# M20: A failed sync deletes a copy that had been synced before

Kind: lost data
Status: fixed

## How it showed, and its cause

Found while fixing [H10](H10.md). Confirming a hold syncs it again, and any failure of that ended the hold.

## The fix

See [H10](H10.md).

## What it cost

Nothing.

## The test

`TestAFailedSyncEndsNoHoldThatWasSyncedBefore`, in `internal/store`.

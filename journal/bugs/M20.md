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

`TestAFailedSyncEndsNoHoldThatWasSyncedBefore`, in `internal/storage/store`.

## Attempts to break it

An independent reader read how a synced copy is set aside and taken back, and found no way for one to end but by its owner or on the word of a sound copy. No sync was made to fail.

A second reader made every sync of a real node fail for 20 s, while a job and a load of the same rows as before were tried. Neither succeeded. Every synced file was still there, and the table and the older output were read in full.

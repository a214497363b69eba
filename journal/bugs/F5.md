# F5: A failed load's hold is lifted by its good files alone, or by files of another date

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says "other files make up for nothing, and neither do the good files alone", and that a repeat must find "files of that date". First, `load t day=X/*.csv` fails on one of 40 files, and the operator names only the 39 good ones. The hold goes about four times in five, though the bad file still lies there. Second, a load of two days fails on the first, whose folder is rotated away. The repeat finds only the second day, and both are released. Jobs then finish short, unwarned.

Only the lowest eight hashes of the arguments are kept, and they are not counted (ledger/setback.go:116). One matching date deletes the whole mark (line 170). Keep the number of roots, or a digest of all, and clear a mark date by date.

Reproduced 3 of 3 times with F5_hold_cleared_too_soon.py.

## The fix

No sample decides anything now. A failure keeps all the hashes of up to 32 paths and 32 files, and otherwise a digest of them and the folders above the paths. It is made good partition by partition, and only by a command that began after it. See [the account of owed loads](../owed-loads.md).

## What it cost

A failure of over 32 files that are then loaded from another folder, together with other files, is not recognised, and needs `braid forgo`.

## The test

`TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`: "the good files of many that were named", "a day that is rotated away before the repeat". Each was seen to fail on the code before the fix. `TestASuccessMakesGoodOnlyTheFailuresThatBeganBeforeIt` in `internal/ledger` covers commands that overlap.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).

# F5: A failed load's hold is lifted by its good files alone, or by files of another date

Kind: wrong answer
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says "other files make up for nothing, and neither do the good files alone", and that a repeat must find "files of that date". First, `load t day=X/*.csv` fails on one of 40 files, and the operator names only the 39 good ones. The hold goes about four times in five, though the bad file still lies there. Second, a load of two days fails on the first, whose folder is rotated away. The repeat finds only the second day, and both are released. Jobs then finish short, unwarned.

Only the lowest eight hashes of the arguments are kept, and they are not counted (ledger/setback.go:116). One matching date deletes the whole mark (line 170). Keep the number of roots, or a digest of all, and clear a mark date by date.

Reproduced 3 of 3 times with F5_hold_cleared_too_soon.py.

# F1: `--replace` at a retired site's heir also takes out the retired site's rows

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md says of `--replace` that "other sites and other partitions stay as they are", and promise 32 that every job has a retired site's rows once. After `drain d --to a`, site a corrects its own `scans.csv` of one day. The load exits with 0 and says "replaced 200 rows from 2 files". The 100 rows of d are gone, and after a day they cannot be reverted. No guard fires, because both sites used the same file name, as sites usually do. Any correction of a day from before the retirement meets this.

A move gives the load the heir's `Site` (ledger/move.go:76), and a replacement selects by `Site` alone (ledger/replace.go:87, and `within`). Leave out loads whose `Loader` is of another site, or refuse until a flag names them.

Reproduced 3 of 3 times with F1_replace_wipes_inherited.py. C1 is the same bug.

## The fix

See [C1](C1.md).

## What it cost

See C1.

## The test

`TestAnHeirReplacesOnlyTheRowsThatItLoaded`, which failed without the fix.

## Attempts to break it

On real processes, after a drain and a removal, the heir replaced its own file of a day twice, once with `--drop-unmatched`, and reverted the second. The retired site's rows, from a file of the same name,
were counted once each time. See also [C1](C1.md#attempts-to-break-it).

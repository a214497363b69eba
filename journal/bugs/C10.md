# C10: After `drain --undo`, a repeat of the site's load counts its rows twice

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md: a file whose path and bytes the table has is "passed over", and "Every command is safe to repeat, with its flags"; promise 17. Rows that have moved to the heir stay there when the drain is taken back. The site's nightly `load --append` of its unchanged folder then finds those bytes "at another site", takes them as new, and exits with 0: 4,000 rows, with 2,000 different ids. Without the flag, every nightly load of that folder is refused. `--undo` is the documented way to stop a drain, and `--append` the documented flag for names such as `today.csv`.

Cause: ledger/move.go:76 changes the load's site, and ledger/offer.go:248 matches paths only within a site, so :378 lets the file in. Fix: as for C1, record the origin, and match a site's offers against the loads that came from it.

Evidence: reproduced 2 of 2 times with C10_repeat_after_undone_drain_doubles_rows.py.

## The fix

A site's offer is compared with the loads that came from it as well as with those that it holds (`Load.knownAt`; see [C1](C1.md)). Its `--replace` takes its rows out of the heir, too.

## What it cost

Nothing.

## The test

`TestASiteKnowsAndReplacesTheRowsThatItHasHandedOver`, which failed without the fix.

## Attempts to break it

A chain of two heirs broke it. Site b took over a's rows and its folder, and then handed the rows to c. After b's drain was undone, its `--append` of that folder counted them twice.
A load now lists the heirs that have held it (`Load.HeldBy`, a new field), and each still knows its files. `TestAnHeirThatHasHandedRowsOnStillKnowsTheirFiles` failed without that. See also [C1](C1.md).

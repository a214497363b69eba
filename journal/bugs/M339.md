# M339: A site's dropped days leave no sign

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it, in three forms. In each a job finished without rows that had been dropped to be loaded again, and gave no warning.

1. A site's second drop took the place of its first in the table's setbacks, whatever their partitions.
2. `drop --load` left no setback, since it was recorded for the site that the command named, and that named none.
3. After two days were dropped at all sites, only the later was remembered. A site's history seemed to begin there, so it did not owe the earlier one when another site had loaded it again.

## The fix

A drop leaves a setback for each site that loses rows, unless whole dates go at all sites (`txn.lose`). Drops add up, and the oldest are joined as failures are. One of too many dates keeps the newest, where it used to keep none.
A later load of rows there ends the warning, by the table's versions and no longer by two clocks, and so does a seal.
A drop at all sites notes each site's oldest lost partition where expiry does, unless that is over 90 days before the site's next one, and so was mistyped.

## What it cost

After a drop that was meant, such as that of a doubled load, jobs on its dates are warned until the site seals them. A site's drops take up to 20 KB of the table's head.

## The test

In `internal/ledger`: `TestEveryDropOfASitesRowsIsRememberedUntilItLoadsOrSealsThem`, `TestADropOfALoadOrOfAPartOfADayIsRemembered`, `TestADropOfMoreDaysThanCanBeListedIsRememberedByTheNewest` and
`TestASitesHistoryStillBeginsWithADayThatWasDroppedEverywhere`. All were seen to fail without the fix.

## Attempts to break it

On real nodes, an independent tester was warned after a drop by `--load`, after 14 drops in a row and after a part of a day was dropped by its full name, and reloads or seals ended the warnings that were followed up.
A drop of `region=us` or of a second date at all sites left no sign (M500). The warning for a retired site's rows did not end when its heir loaded and sealed them (M505).

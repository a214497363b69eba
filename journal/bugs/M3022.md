# M3022: An heir's refusal advises dropping another site's rows

Kind: lost data
Status: fixed

## Who found it, and how it showed

The tester who tried to break the fix of [M2840](M2840.md). Two sites had loaded their own rows from the same path, and both were retired to one heir. One's folder was written again, and the refusal gave the command that drops the other's rows.

## The cause

It named the first inherited file that it found.

## The fix

Braid cannot tell whose rows the folder has. The refusal now gives each site's command under that site's name, and says how to keep a site's rows.

## What it cost

Nothing.

## The test

`TestARefusalNamesEachSiteThatLoadedFromThePath` in `ledger`, and the script of this id in `check/bugs`, which failed without the fix.

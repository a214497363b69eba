# M505: A drop of a retired site's rows warns for ever

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked M339's fix found it. A site was drained and removed, and some of its rows were dropped. Its heir loaded the correction and sealed the day, but jobs were still warned. Only a load or a seal of the site that had loaded the rows ended the warning.

## The fix

The setback also names the heir that held the rows, whose load or seal ends it too. The heir's seal over those rows goes with them, since it would shut the correction out and end the warning at once.
Once the site and its heir, if any, have been removed, nobody could end the warning, so it is no longer given. Removal excuses a failed load likewise.

## What it cost

A setback has one more field, `Heir`; folders without it are read as before. After a drop of inherited rows the heir must seal those days again, and on a table with `--seal-by` jobs wait for that.

## The test

`TestAnHeirMakesGoodTheDropOfRowsThatItInherited` in `internal/ledger` and `TestADropWarnsForAsLongAsASiteCouldEndTheWarning` in `internal/driver`. Both were seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

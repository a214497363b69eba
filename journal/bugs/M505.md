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

`TestAnHeirMakesGoodTheDropOfRowsThatItInherited` in `internal/ledger` and `TestADropWarnsForAsLongAsASiteCouldEndTheWarning` in `internal/run/driver`. Both were seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

On real nodes, an independent tester drained and removed a site, and dropped its rows by partition, by `--site` and by label, once on a table with `--seal-by`. Each warned or waited until the heir had loaded them all or sealed the day.
A drop of the whole day at all sites left no sign of the inherited rows once the other sites had reloaded their own, which the documents do not promise.

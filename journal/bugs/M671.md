# M671: A site's seals outlive a detach

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. After `braid detach`, a job on a sealed day finished without that site's rows, and their load was refused as sealed. A detach ended the rows without what a drop does for them.

## The fix

A detach deletes the seals that covered its rows and notes the loss, as `drop --site` does (`Detach` in `ledger/attach.go`).

## What it cost

Whoever detaches to change a flag must seal those partitions again. Jobs on other dated tables warn until the rows are back or the dates are sealed. So after a move of the files to another site, seal their dates at the old one, or leave it out with `declare --sites`.

## The test

`TestADetachTakesTheSealsThatCoveredItsRows` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix ran the same detaches with it and without it. Attaching again, or loading the files, ended the warning, with 600 days too. A sealed table waited for new seals, as the cost says.
It found one regression, M821: a table whose last attachment was detached left its record to the next table of that name, whose jobs warned of the site and waited while it was dark.
Jobs did the same after the folder had been attached at another site, while the first stayed in service.

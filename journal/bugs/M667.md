# M667: When an heir is removed by force, another site's seals go on vouching for the lost rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. Site d handed its rows to b and came back into service, and b was then lost and removed by force. Jobs finished without d's rows, since d's seals stayed, and those also refused the files when they were loaded again.
The removal ended the rows without what a drop does for them.

## The fix

Inherited rows now go as in `drop --site`: the seals that covered them are deleted, and the loss is noted for the site that loaded them (`forgetSite` in `ledger/leave.go`).

## What it cost

Jobs on a table that is declared with `--seal-by` wait until that site has loaded or sealed those partitions again. Others warn, as after a drop.

## The test

`TestRowsThatAreLostWithAnHeirTakeTheSealsOfTheSiteThatLoadedThem` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix handed a site's rows to an heir and then to a second one, removed both earlier sites, and then removed the last by force. On sealed, declared, undeclared and undated tables,
jobs had all rows until that last step, and none waited for a removed site. Nothing was found. The case in which the first site is back in service was only read.

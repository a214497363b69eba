# M2552: After a backup, a late residency rule says that no output is left outside the region, while their files stay there for up to 8 days

Kind: security
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A SQL table with customers' addresses had a copy at site c, and a backup was taken. `braid declare customers --stay-in a,b` was then repeated until it listed no outputs, as the manual says.
The table's Parquet file stayed in c's store. The command said nothing of it, and the doctor passed. A table that was made after the backup left c within seconds, as did all outputs in a run without a backup.

It showed in every run. In one, an output that had been replaced since the backup stayed at c too, and the command never counted it. A cluster with regular backups is always in this state.
`braid get` at c was still refused, so the values are exposed on the disks, and not to clients.

## The promise

Promises 46 and 46c: a late rule "says what has left, and moves outputs into the region". docs/residency.md says that it cannot recall backups, but a backup "saves no rows", and these are whole files that braid itself keeps.

## The cause

`Ledger.FateOfStock` (ledger/fate.go) empties `Surplus` while a backup holds the owner, and the move changes the manifest, which makes the backup hold it. The report in serve/service/restrict.go goes by the ledger's records, which no longer name c.
By reading, the day of grace after a restore does the same, just when docs/backup.md has the operator declare rules again.

## The proposed fix

Have the declaration say that the newest backup, or a recent restore, keeps files outside the region, and that a new backup releases the former. Let the doctor warn until they have gone.
Better still, delete a copy outside the region whatever holds it, and let a restored ledger look for a missing part at the other sites.

## The fix

The declaration says that a backup, or a recent restore, keeps files at other sites, and that a new backup releases the former. The files themselves still stay until then, and the doctor does not warn of them ([M2942](M2942.md)).
To delete them at once would leave a restored ledger with outputs whose every named copy is gone, and lost data is the worse fault.

## What it cost

One more read of the ledger in the declaration.

## The test

`check/bugs/M2552_late_rule_leaves_outputs_outside_after_a_backup.py`, which shows the bug without the fix.

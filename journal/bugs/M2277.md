# M2277: A restore forgets what its copy lacks

Kind: lost data
Status: a limit

## How it showed, and its cause

[M733](M733.md) and [M675](M675.md) left two limits. A restore forgets the writes that came after its copy. And a restore from too old a copy can be corrected only for a time.

A site's log now saves [some of the newest loads](../site-ingest.md#backups-restores-drains-and-old-disks), but no older ones, and no other write.

## Why the first has no fix

A restore is for when most voters' disks are lost, so a write may have been on those alone. The files of later loads and jobs are still there, but they are synced before the write that confirms them.
So the surviving disks can be the same whether that write was made or refused. Adopting the files would show rows that were never confirmed, or that a confirmed drop took out.
A record of each confirmation beside the files would be one more copy of the ledger, whose loss poses the same question. Braid uses the copies that it has, by `--own-copy`, and deletes none of them.

## Why the second has a bound

What the restored ledger calls dead, a newer copy may name, and that copy may be on a machine that is switched off. No node can know whether one will be restored.
So either nothing that predates a restore is ever deleted, or the wait ends. It was a day. After the restore of a backup it now also lasts until the operator takes the next one,
or until the restored one is 8 days old ([the design](../backup-holds.md)). Going back later would itself forget all that was confirmed in those days.

## The test

`check/bugs/M2277_restore_forgets_what_its_copy_lacks.py` shows the limit. `TestARestoredBackupHoldsItsFilesUntilTheNextIsSaved` in `internal/ledger` covers the longer wait.

# H9: After a restore from before a site was retired, every job on its tables runs for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`braid restore --help`: "Tables and outputs that the backup names can be read again, wherever their files survive." Back up, retire site d with `drain --to b` and `remove`, and restore. The ledger has d's loads at d again, but the mesh remembers that d is removed.
Every job on those tables waits for ever with "site d has been dark", while `braid nodes` knows no such site and `braid doctor` exits with 0. The rows are whole on b's disks, but nothing names them, and loading the files at b is refused as a duplicate.
The only way on is `remove d --force`, which drops the rows. If d was only drained, jobs fail with "every copy is gone", and `drain d --undo` is refused though d shows as draining. It needs a retirement between the last backup and a restore, so it is rare.
Cause: nothing reconciles the mesh's decrees with a restored ledger, and job/permit.go:79 waits for a removed site as for a dark one.
Fix: fail a job whose input is at a removed site, with the reason and the remedy; let the doctor name such loads; and have `drain` and `remove` advise a new backup.
Evidence: reproduced with H9_restore_after_a_retirement.py.

## The fix

A job that is held up for 10 s while its input has rows at a removed site fails, and says so. `braid doctor` names such tables, with the remedy. The help of `restore` and
docs/ledger.md say to make a new backup after a site has left. The rows at the heir are not found again: the restored ledger has no record of them.

## What it cost

Nothing.

## The test

`TestAJobFailsIfItsInputIsAtASiteThatHasBeenRemoved`, which failed without the fix, and `TestTheDoctorNamesRowsAtARemovedSite`.

## Attempts to break it

An independent reader took up the site that was drained, but not removed, after the backup. The restored ledger has no decree for it, so `drain --undo` was refused though the site showed as draining and took no loads.
The undo now goes by the mesh's decrees too. `TestADrainFromAfterTheBackupCanBeUndone` failed without that.

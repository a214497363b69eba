# M2943: The doctor misses the loss of a backup's files after a restore, or if other files have moved to their site

Kind: lost data
Status: fixed

## Who found it, and how it showed

The engineer who mended [M2554](M2554.md) named both gaps, and tests of the ledger confirmed them. The doctor would pass after a disk had been replaced, so the operator would go on to the one with a held output's last copy.

## The cause

A site's count was one sum, in which the new files of one output made up for the lost ones of another. And a backup's counts are written after its copy is taken, so a restored ledger had none.

## The fix

A backup's list also says how many files each output had at each site, and no output counts for more. After a restore, the keeper's first look gives the restored backup a list and counts (`CountRestored`).
An output that is dropped in the seconds before that look is held, but not counted.

## What it cost

A backup's list has two more entries of eight bytes for each site of each output. Its record has one more field, and those of earlier formats keep the plain sum.

## The test

`TestFilesThatHaveComeSinceABackupHideNoLoss` and `TestASiteKnowsWhenItHasLostFilesThatOnlyTheRestoredBackupNames` fail without the fix.
`check/bugs/M2943_doctor_misses_lost_files_of_a_restored_backup.py` plays the second on real processes.

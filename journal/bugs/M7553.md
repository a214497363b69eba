# M7553: A restore forgets a --replace in silence if the restored table has its files.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

A restore. docs/backup.md: "Jobs wait for the files that a site loaded since, unless it has kept them", and the rule that a restore forgets no confirmed load in silence.

After a backup, a site corrects a day with `--replace --null 999`, or takes a bad file out with `--replace --drop-unmatched`. After the restore, jobs give the uncorrected rows, with no wait and no warning. Loading the folder again says "nothing to load". A correction with other bytes holds jobs. It repeated 2 times in 2. a97ca6ca held no job for any forgotten load.

## The cause

`oweLacking` in `internal/ledger/tabledb/restore.go` strikes every file whose path and bytes the restored table has. The receipt does not say that its load replaced, so nothing is left of the debt. See M7552.

## The fix

A replacement's receipt has the digest of its files, and not the files, so the table's own files strike nothing from it. Only a replacement that finds those files pays it. It stands for the earlier loads of its partitions too.

If a second restore brings the replacement back, the debt stays until it is repeated or forgone.

## The test

`TestARestoresDebtIsPaidOnlyByALoadWithTheSameFlag` in internal/ledger, and `check/bugs/M7553_restore_forgets_a_correction_of_the_same_files.py`.

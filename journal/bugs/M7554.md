# M7554: After a restore, jobs finish without a stopped site's rows if it first loaded the table after the backup.

Kind: wrong answer
Status: open

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

A restore, with one site started later than the others. docs/backup.md: "Jobs wait for the files that a site loaded since, unless it has kept them". M7000: "no job finishes without them".

Site c first loads an undeclared table after the backup. After the restore, and until c's node is started, jobs finish without c's rows and give no warning. Jobs that were waiting in the backup start in that time too. If c had loaded the table before the backup, jobs wait. It repeated 2 times in 2. a97ca6ca never waited for such rows.

## The cause

The restored table has no grant for c, so no job asks it. Only c's own `FollowRestore` records the debt. The ledger does not note which sites have yet to follow a restore.

## The fix

None yet. The finder proposed this. Have a restore record the sites that have not followed it yet, and have jobs on loaded tables wait for those or warn of them. Or say in docs/backup.md that no job is safe until every site is up.

## The test

`check/bugs/M7554_restored_job_runs_before_a_new_site_has_owed.py`.

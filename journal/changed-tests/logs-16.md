# Tests that changed with the proof of a site's log, and with receipts

| Test | Change | Why |
|---|---|---|
| Z1's reproduction | It demands that a job on `corrected` waits after the restore, and then runs `braid forgo`. Its comparisons of rows are unchanged | That table's replacement was confirmed after the backup. A job that finishes without it is [M5407](../bugs/M5407.md) |
| M2277's reproduction | The same, for its table | The site has lost its log with the ledger, which is [M7405](../bugs/M7405.md). The script still shows that the rows are gone |
| `TestALogThatMayHaveLostWritesOwesEachGrantedTableOnce` | A new epoch that comes with a restore must now owe. It had to owe nothing | That expectation was M7405 |
| `TestARestoreKeepsOnlyTheLoadsThatCannotDoubleAFile` | The file that the restored table has again is no longer owed. A further file, which it lacks, must be. A load that was dropped after the backup must be owed, and not kept. `TestARestoreKeepsLoadsThatOnlyOtherLoadsCameBefore` now has the load that is kept | Debts now go by files, and not by partitions. To keep the dropped load was [M7550](../bugs/M7550.md) |
| `TestWorkForAForgottenPinDoesNotCount` | It runs `braid forgo` at both sites before it waits for the job. The job's rows are compared as before | The test deletes both sites' logs with the ledger, and so now meets the wait of M7405 |
| Z20's reproduction | It runs its query only if the last restore was accepted. Its verdict never used the rows otherwise | The old backup then stays in use, so the job waits for the later load, and the script sat out its patience |

## Made strict again, in the recorded check

| Was weaker | Now |
|---|---|
| No disk was wiped unless the site's log could spare it | It is wiped as before. The record says if a site then lacked most of its log's disks, and only then does a client take the advice to forgo (`debts.py`). Every log must regain its voters |
| Readers forgave any debt for files that a dark site had passed over | None is ever due, so such a wait fails the run |
| After a restore, every site forgave the whole table, and a job could lack the lots since the backup | Nothing is forgone. Loading the lots again must release the job, and no job may lack one |
| A site that came back empty forgave every table unseen | A job must first say that it waits for that site's newest loads. Only the tables that the site has loaded are forgone |

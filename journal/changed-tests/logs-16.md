# Tests that changed with the proof of a site's log, and with receipts

| Test | Change | Why |
|---|---|---|
| Z1's reproduction | It demands that a job on `corrected` waits after the restore, and then runs `braid forgo`. Its comparisons of rows are unchanged | That table's replacement was confirmed after the backup. A job that finishes without it is [M5407](../bugs/M5407.md) |
| M2277's reproduction | The same, for its table | The site has lost its log with the ledger, which is [M7405](../bugs/M7405.md). The script still shows that the rows are gone |
| `TestALogThatMayHaveLostWritesOwesEachGrantedTableOnce` | A new epoch that comes with a restore must now owe. It had to owe nothing | That expectation was M7405 |
| `TestARestoreKeepsOnlyTheLoadsThatCannotDoubleAFile` | The file that the restored table has again is no longer owed. A further file, which it lacks, must be | Debts now go by files, and not by partitions |

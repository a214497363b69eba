# Tests of the ledger's voters

| Test | Before | Now | Why |
|---|---|---|---|
| `TestADeadVoterIsReplacedFromItsSite` | It looked every 50 ms until the old voter had no ledger folder | It puts a file beside the old database, and waits until that is gone | It failed once because the node deleted its folder, and rightly got a new seat and folder 21 ms later |
| `TestAFolderMustAccountForTheWholeMemo`, `TestARestoreIsRefusedWhileAFileThatItNeedsCannotBeRead` | Their set-up recorded an era | It records a restore of that era | [M2940](../bugs/M2940.md) renamed the calls. The checks are the same |

A second reader, a model, read the changes. The two tests of the memo are as strict. The first test is **slightly looser**: it shows that the old database's folder is emptied, and no longer that the rest of the ledger's folder goes, such as the log.
Its faults, limits and last read are unchanged.

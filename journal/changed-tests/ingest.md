# Tests that changed with the quick gains in ingest

[The decision](../ingest-quick-gains.md) has the reasons.

| Test | Change | Why it is as strict |
|---|---|---|
| `ledger`: `TestACommitLeavesItsCommandOpenIfThatHasSomethingToPay` | It is now `TestACommandThatItsCommitHasEndedStillPays` | Only the name changed. It never looked between the commit and the notice of success |
| `outbox`: `TestOneTablesSuccessesDoNotWaitForEachOther` | Replaced by `TestATablesLettersAreDeliveredTogether` | The old one needed eight successes to be with the ledger at once. The new one needs 40 notices of all stages in one call |
| `outbox`: `TestOneTablesLettersDoNotWaitForAnothers`, `TestALetterDoesNotWaitForTheEndOfAnotherTablesBacklog`, and the stand-ins for the ledger there and in `membership` | They take a list of notices | The assertions are the same |

## Check

Another model, which wrote none of this, read the diffs. They are as strict. The renamed test has the same body. One call for 40 notices rules out their waiting for each other, and new tests cover a refused notice in a batch, and the bound on a batch.

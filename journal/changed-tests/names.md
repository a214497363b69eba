# Tests that changed with the rules for names

| Test | Before | Now |
|---|---|---|
| `TestAFailedJobOutdatesTheOutputBeforeIt` | In `storage/keep`, it called `outdates`, which is gone | It is in `ledger`, with the same four jobs, and asks `Ledger.Forget` itself. The later job has another case. It also checks that the record goes once the output has |
| `TestScripts/names`, a name in another case | `get tally` was refused once `Tally` had finished | It must give the rows of `Tally`, also with `--last-finished`, as a query did before. A refused `TALLY` must fail `wait` and `get` ([Z13](../bugs/Z13.md)) |
| `TestScripts/names`, an old night | An old request id with another parameter had to leave the names alone, which is the bug [P2](../bugs/P2.md) | That must take the names. An old night with the same date and edited SQL must leave them alone |

## The check

A second reader, a model, read the old and the new. They are as strict. The moved test judges the three failed jobs as before, and the script checks rows or an exit code at each changed step. It ran only the script, which passed.

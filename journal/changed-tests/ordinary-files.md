# Tests changed for ordinary files

| Test | Change | Its twin |
|---|---|---|
| `run/load/strict_test.go`: "old Mac line ends", both "blank line", "two on a line", "pretty", "an array" | Each expected a refusal, and now expects the exact rows | `framing_test.go` refuses mixed line ends, a cut array, a cut line, and a missing comma or bracket |
| The same file: "no object" | The same refusal at the same line, in other words | |
| `TestFuzzCSV`, `TestFuzzJSON` | The reference readers take CR line ends and lines of spaces, and objects end to end. Seeds, damage and limits are unchanged | Every loaded row is still compared with Go's own readers |
| `run/load/order_test.go` | Its tables carry their widenings, as the ledger's do. No expectation changed | `TestATypeStaysWhereAStoredValueWouldChange` |
| `cmd/braid/owed_test.go`: "a file of an unknown format that leaves a spool" | The file is `.zip`, since `.bz2` is known | |
| `remedies.txtar`; "notes.txt" in `kernel/load_test.go` | The refusal's new words | |

## Dates and UUIDs do not become text ([M2080](../bugs/M2080.md))

| Test | Change | Its twin |
|---|---|---|
| `TestATypeWidensInEveryOrderWhereNoStoredValueChanges` | Its three cases of that widening went with the code | `TestATypeStaysWhereAStoredValueWouldChange` expects each refusal |
| `TestTheFilesThatLogOwnersHaveAreReadAndMayDrift` | It expects `beta` among dates to be refused, and goes on with a corrected file | |
| `ledger/drift_test.go` | Only the struct's integer drifts, so the table allows one widening and not two | |

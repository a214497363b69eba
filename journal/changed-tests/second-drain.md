# Tests that were changed with the fixes to drains and removal

- `internal/ledger/reading_test.go`: `Reread` takes the job's record in place of its attempt and epoch. Only the calls have changed, and nothing that they expect.
- `TestASitesRemovalAndItsFirstLoadNeverBothSucceed` spelled a `Stake` as text, which has gained two fields. It expects the same stake as a value, and so also that those are empty.
- `internal/lead/testdata/confirm` now also prints the nodes that a confirmation rests on ([M120](../bugs/M120.md)). Its two answers are the same as before, and two cases follow them.
- `internal/ledger/site_test.go`: `LastGain` takes a node's name too, so one call converts its argument.

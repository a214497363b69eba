# Tests that were changed with the fixes to drains and removal

- `internal/ledger/reading_test.go`: `Reread` takes the job's record in place of its attempt and epoch. Only the calls have changed, and nothing that they expect.
- `TestASitesRemovalAndItsFirstLoadNeverBothSucceed` spelled a `Stake` as text, which has gained two fields. It expects the same stake as a value, and so also that those are empty.
- `internal/decide/lead/testdata/confirm` now also prints the nodes that a confirmation rests on ([M120](../bugs/M120.md)). Its two answers are the same as before, and two cases follow them.
- `internal/ledger/site_test.go`: `LastGain` takes a node's name too, so one call converts its argument.

An independent reader compared each entry with the changes to those tests. All four are as described, and as strict as before. One change had no entry: the simulated sites of `internal/decide/job/transcript_test.go` now name a node in each confirmation,
and a transcript shows it if the manifest lacks one. That only adds a check.

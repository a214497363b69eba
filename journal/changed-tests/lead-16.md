# Tests that changed with the fix of M5601

Both changes follow a function's signature. No input, limit or expectation has changed.

| Test | Change |
|---|---|
| The two tests of `noteOpenLoads` in `driver/pin_test.go` | It now takes the committed loads apart from the table, so they pass the table's |
| `TestACutStaysForAsLongAsAJobMayReadIt` | `OldestTail` has become `TailsPinned`, which gives each job's position. The test asks for its one job's |

`shipBatches` in `ledger/merged_index_test.go` was split in two, for a new test, and does what it did.

## Second reading

A reader who changed none of these tests compared each with its old form. That was by reading, and nothing was run.

| Test | As strict? | Remarks |
|---|---|---|
| The two tests of `noteOpenLoads` | Yes | They pass the same loads by another argument |
| `TestACutStaysForAsLongAsAJobMayReadIt` | Yes | It demands the same position, of its one job |
| `shipBatches` | Yes | It makes the same loads in the same order |

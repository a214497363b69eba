# Tests changed with the rule that nothing is deleted which an undecodable record may need

See [the rule](../formats.md#who-may-pass-over-a-record). Both are in `internal/ledger/damage_test.go`.

| Test that changed | Why | Its twin |
|---|---|---|
| `TestARecordThatDoesNotDecodeStopsNoListing` | It demanded that `Tidy` bury a dropped load while an open job could not be decoded. That job may have pinned the load | The same name. It demands that `Tidy` succeeds and buries nothing, and buries the load once the job is dropped |
| `TestAJobThatDoesNotDecodeCanBeDroppedAndStopsNoUpkeep` | It dropped a finished job's output while an open job could not be decoded. That job may read it | The same name. It demands the refusal, and then both drops, the open job first |

`TestADataFolderServesOneNodeInOneFormat` in `internal/node` now also demands that the refusal names the newest format that is read.

## An independent reader's verdict

A model that did not write the change compared this list with the differences. Both tests are as strict for the new rule, and the list is complete.
The other changes to tests in these commits only follow renamed calls, or let `house` know of new packages and types.

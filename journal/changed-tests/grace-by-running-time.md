# The day after a restore goes by running time

`Voters.Restored`, a time by the wall clock, became `Voters.GraceLeft`, a duration ([M920](../bugs/M920.md)). All these tests are in `internal/ledger/voter`.

| Test | Change | Why | Its twin |
|---|---|---|---|
| `TestBugM920` | Deleted | It shifted the result of `Restored` itself, so no fix behind that call could pass it | `TestAClockThatIsSetForwardAfterARestoreTakesNoneOfTheDay` shifts the times on the disk, and makes the same demand |
| `TestWhatANewerCopyMayNameIsKeptForADayAfterARestore` | The case of a restore 1,000 hours in the future is gone | It demanded that such a restore does not spare files until then. There is no such time any more | The next row, which bounds the time at 24 hours |
| `TestTheDayAfterARestoreIsCountedByEachNodesOwnClock` | Asks for the time that is left | The call changed | Itself: none without a restore, and 23 to 24 hours after one under a clock that was ahead |

## An independent reader's verdict

A model that did not write the change compared this list with the differences. Each twin is as strict, and the list is complete.
The twin of `TestBugM920` lacks its control, which could only skip it.

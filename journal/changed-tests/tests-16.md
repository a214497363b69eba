# Tests that got their old demands back

## After the fix of M2356

| Test | Change |
|---|---|
| M2744's reproduction | It is the file of c29452b6 again |
| `secondDayOfASnapshot`, the second hour in `TestALaterFileThatRepeatsRowsFailsJobsUntilItIsExplained`, the end of `TestALoadedFileIsKnownAgain`, and "a daily snapshot, which is no mistake" | They are as before c726199d and 54a2d0c9: the second partition counts with no flag |
| The refusal under three names, in `TestALoadedFileIsKnownAgain` | **Narrower.** It is demanded on the third day and not the second, in `TestACopyIsRefusedUnderAnyNameOnceTwoDaysHaveDiffered`. [M2356](../bugs/M2356.md) argues why, and is now a limit |
| `TestADailySnapshotNeedsAFlagOnlyOnItsSecondDay` | Its days are the table `staff` of `TestSoundPartitionsWithLikeRowsNeedNoFlag`, without the flag |
| "a file that is moved to another day and changed" | Unchanged, since its third day is refused before braid looks for the old file. A new case whose first day is small demands the old message, "has gone from its folder" |

## Others

| Test | Change |
|---|---|
| `awaitCopied`, `TestACopySurvivesFaults` | The rest of 5 s is gone. After the last fault, jobs now follow each other until the copy is whole ([M7450](../bugs/M7450.md)) |
| `TestBraidChoosesKeysAndJoinsTheirFamilies` | It had the same rest. A move to other homes still yields to jobs, by design, so after a job that fell short it waits for the next slice to be made (`awaitMoved`). Its assertions are the same |
| `TestAStagingTableIsMadeAtTheHomesOfItsInput` | Its links have 20 Mbps again ([M7451](../bugs/M7451.md)) |
| The pacer's model | It can let a burst through. That is off in the older tests |
| `TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery` | It harms every block and not just the first, which may be a gap. It demands the same error ([M6008](../bugs/M6008.md)) |

## Second reading

A reader who changed none of these tests compared each with its old form. That was by reading, and nothing was run.

| Test | As strict? | Remarks |
|---|---|---|
| M2744's reproduction, and the second partitions that need no flag | Yes | The script equals that of c29452b6. These tests no longer apply a remedy |
| The refusals on a second day or hour | **No, as the page says** | At a97ca6ca `scans.csv` and `scans-2.csv` were refused on the second day, and so were an attached file's equal second hour and like second day. Now they count. Each has the same input as a sound snapshot, so no test can demand both. Only reversing the limit [M2356](../bugs/M2356.md) would bring them back |
| "a file that is moved to another day and changed" | Yes | It only gains a case |
| `TestACopySurvivesFaults`, `TestAStagingTableIsMadeAtTheHomesOfItsInput` | Yes, stricter | The rest is gone, and the links are as fast as they first were |
| `TestBraidChoosesKeysAndJoinsTheirFamilies` | Yes | It still leaves the cluster idle for a move, as the rest of 5 s did |
| The pacer's model | Yes | With no bucket it computes the same |
| `TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery` | **No** | More harm is easier to notice. One flipped bit or zeroed page in a file had to be found, and now any one of many will do, so a check that skipped most blocks would pass. `TestABitThatFlipsInDuckDBsSpillFailsTheQuery` has single bits, but not for each kind of file. Harm just one block that is known to be live, for example one that the first query has read and that has not been written since |

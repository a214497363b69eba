# Attached rows do not leave without a word

The [rule](../attached-rows.md) replaces three kinds of wait by one, so every test that matched one of their three messages now matches
"has lost rows or a _SUCCESS file". The tests are in `internal/run/attach` unless a row says otherwise, and `vanished_test.go` is now
`losses_test.go`. "The table" is `TestWhatAWriterDoes` in `internal/decide/intact`.

| Test | Change | Why | Its twin |
|---|---|---|---|
| `TestMarkersThatARecordCannotNameAreStillAwaited`, and `folders_test.go` | Deleted with their code | They tested the bounds of `Awaited` and `Folders` | `TestWhatARecordHasNoRoomForStillHoldsJobs`, and `TestTheWaitsThatCommit571efa79StoredStillHoldJobs` in `ledger` |
| `TestNoMarkerIsAwaitedThatHasMovedOrNeverWas` | Deleted with its code | A marker that moves now holds jobs | The table: "moves the marker up", "begins a day beside one without its own" |
| `TestACorrectionMayLeaveAFileOnlyItsHeader` | All four cases wait, and go on after `braid attach`; two went on before. The marker is written last | Such a correction looks like M910 | Itself, as `TestAFileThatIsLeftWithoutRowsHoldsJobsUntilTheUserAcceptsIt` |
| `TestNeitherAFileWithoutRowsNorANewModeHidesTheLossOfAFile` | Also waits after the other file is written again, until the marker is | Rule 3 | Itself |
| `TestANewModeOfTheEmptyFileThatStaysDoesNotHideTheLossOfAllRows` | A smaller file at the path waits, and the old bytes end that | Rules 1 and 2 | Itself |
| `TestAPartitionWaitsForEachOfItsMarkedFolders` | Another folder in the lost one's place needs `braid attach` | It may be a third writer's | Itself |
| `TestAPartOfAnUnfinishedSparkOutputIsNotReadByItself` | The day that loads has a `_SUCCESS` at the top | M921 | `TestAPartitionThatIsNewerThanTheMarkerOfARunningJobIsNotRead` |
| `TestAnAttachedPartitionThatVanishesHoldsTheJobsThatNeedIt` | The lost file comes back under a new name, in place of another file | Other bytes do not account for it | Itself |
| `TestAFileThatGoesFromAPartitionWhichWasComplete...` | A partition without a seal or marker waits too, and so does a compaction | The rule | Itself, as `...FromAnyPartition...` |
| `TestAVanishedPartitionIsNotBackWithItsFirstFile` | The same files come back. A compaction waits for `braid attach`. A listing sees the marker before the overwrite | Rows are no longer counted, and rule 3 needs the same marker | Itself |
| `sealedFilesVanish` | Sees the new wait, and the old one after `braid attach` | The new wait is told first | Itself |
| `markerGoes` | Sees the new wait in place of "has not loaded". The rerun's file has a new name | An object with the same key and bytes is no new version | Itself |
| `TestFilesThatDatabricksHasNotCommittedOrHasRemovedAreNotRead` | After the `VACUUM`, jobs wait until `braid attach` is repeated. The sums are the same | A listed file was deleted, without a `_SUCCESS` | Itself |
| `TestEachJobReadsTheFilesAsTheyAreWhenItIsSubmitted` | Its hidden folder is `_staging`, not `_temporary` | M921 | As for M921 above |
| `TestEachFileIsFoundOnceWithTheFoldersThatLeadStraightToIt`, in `load` | Writes the marker last | M921 | The same |
| `TestBugM402` | Moved from `settle` to the lister | No number of listings can find the object | `TestAnObjectThatListingsMissHoldsJobsUntilOneFindsIt` |
| `TestBugM830`, and M915's script | Demand the wait, and that `braid attach` ends it | They list as M645 and M833 do | `TestAnOverwriteThatLeavesOnlyTheMarkerAtTheTopWaitsForTheUser`; itself |
| `TestBugM921` | Moved; the refusal has other words | No task has a file for that day | `TestAPartitionThatIsNewerThanTheMarkerOfARunningJobIsNotRead` |
| `TestBugM924` | Moved | `thinned` has gone | `TestFilesThatWereListedWithoutAPlaceGetOneFromTheirSplits` |
| `TestBugM750`, in `origin` | Replaced | It demanded that a version without an inode tell two files apart, which none can. A listing now refuses such a version | `TestAMountWithoutInodesIsListedOnlyIfItsTimesAreTrusted` |
| `change_files` in `check/clients.py` | Repeats `braid attach` after it has deleted a file | The rule. No judge has changed | Itself |

## An independent reader's verdict

A model that did not write the change compared this list with the differences in `internal/run/attach` and M915's script, and read
`losses_test.go` as it is. Each of those tests went with its code or is as strict. It did not compare the tests in `load` and `origin`.

It then changed these itself, for [M1240](../bugs/M1240.md). Nobody else has checked them.

| Test | Change | Why | Its twin |
|---|---|---|---|
| The table: "replaces a file by a smaller one" | Waits | It lists like a copy that is half done | "replaces a Parquet file by a smaller one", "replaces a snapshot, and then its marker" |
| The table: "and replaces a file meanwhile" | The file is Parquet | The same | Itself |
| `TestNoRowThatWasListedLeavesWithoutAWait` | Cuts any file | It is stricter | Itself |
| `TestALocationThatWasSeenEmptyIsNotBackWithAHalfCopiedFile` | Its smaller snapshot is Parquet, which is also held after an empty listing | The same as the first | Itself |
| `TestFilesThatWereListedWithoutAPlaceGetOneFromTheirSplits`, `TestAFileOfWhichLittleIsKnownIsNotTakenForReplaced` | No inode is checked | The field has gone | Themselves |
| `change_files` in `check/clients.py` | Repeats `braid attach` after it has replaced a CSV file | That may be smaller. No judge has changed | Itself |

### A second independent reader's verdict on those (a model's)

Each demands a wait where it had demanded none, or keeps its old demand for a Parquet file. The inode is no longer checked because it is no longer stored.
The extra `braid attach` in the check is the documented remedy, and draws no random number. The change in `load` only writes the marker last, and wants the same files. I did not compare the tests in `origin`.

The new cases for a rotated log lacked one in which a new file has the same first row. That hid [M1360](../bugs/M1360.md), whose fix only adds cases.

# Loads move to the site's log

Most tests of package `ledger` are unchanged, but for their fixture. It now writes to the site's log and then publishes, and `f.loading()` lists open loads in the place of `Table.Loading`.

| Test | Change | Why it is as strict |
|---|---|---|
| All of `storage/outbox`, `membership/notices_test.go`, `announce_batch_test.go` | Deleted with their mechanism | That a failure at a dark site holds jobs, through kills and empty disks, is played on real processes by M2844, M3260, M3266, V4 and Z4 |
| `TestACommandTakesFourRoundsOfConsensus`, `TestOtherLoadersCostACommandNoRoundOfConsensus` | They count four writes to the log, and no round of the ledger | Stricter |
| `TestACommitWhoseAnswerIsLostEndsItsCommandOnce` | Its table has a load already | Only a plain commit ends its command. `TestALoadIsAllOrNothing` loses the answer of a first load |
| `TestAVoterThatIsBehind…`, a load of the same file | The offer passes over the file, where the commit was refused | The offer now reads the log's leader. The file still counts once |
| `TestADelayedNoticeThatSaysNothingNew…` | Renamed, and checks the log too | No notice is marked as delayed |
| `TestAReplacementThatIsAnnouncedLate…`, `TestAReplacementSparesRowsThatCameAfter…` | The command's id decides, and no clock | An id is read at the log's leader, so it cannot be older than an earlier load. Later rows are still spared |
| `TestOfTwoCommitsThatCrossOnlyOneBringsAFile` | **Only at one site** | **Weaker, by design.** Two sites both confirm the file. `TestAFileThatTwoSitesConfirmAtOnce…` checks the debt that follows, and `TestAJobDoesNotCountAFileThatTwoSitesHaveConfirmed` that no job gets past it |
| `TestASlowCreateTakesNoName…`, `TestASubmissionFailsIfANameHasBeenUsed…` | A listing or a committed load takes the name, in the place of an open load | An open first load no longer holds its name, and its commit is refused instead (`TestAFirstLoadIsRefusedIfAJobHasTakenItsName`) |
| `TestSeals` | Its table is given the log's open loads | A job's site does that (`driver/cut.go`) |
| `TestAnInterruptedLoadKeepsItsSplits…`, `TestAttachingAFolderPays…` | They tidy the log after the drop or the attachment | The lead does that once a minute, and `Attach` at once |
| `TestWhatIsDoneEveryNightReadsNoMore…` | It trims the log after each night | The lead does that. The limit is the same |
| `TestASealOrAForgoThatWasSentBefore…`, `TestOtherLoadersFailuresDoNot…` | A call's `Since` is a position of the log | The same outcomes |
| Service: `TestASuccessMakesGoodTheEarlierTries…`, `TestALoaderIsToldToRunAgain…`, `…AnnouncedThroughTheOutbox` | The notices go to the log. The last is deleted | The same outcomes. Its twin announces as many files |
| Service: `TestANodeRefusesLoadsThatCouldHarmATable` | Another site's open load is not found, where it was invalid | It is refused as before |
| Keep: `TestALoadIsNotGivenUpWhileItsSiteKeeps…` | Checks that a silent command becomes a debt, and one that has succeeded does not | A success is never kept apart from the log |
| M2844, M3260, M3266, V4, Z4 | The failing load brings a new column. Z4 fails the reads of the log's files | A plain load no longer fails at a dark site. The verdicts are the same |
| M3260, M3266 | The failure is reported once most of the site's nodes are back, where one keeper did | Jobs must wait until then, which M3266's control now checks too |
| M2268, M2561 | The ledger loses its quorum by two other sites, and the site's log has the announcement | The same verdict |
| M620 | On real processes, in the place of a test of the outbox | It still shows |
| M2844 | Both jobs must wait while the small rack is down, and both failures are reported once it is back | That rack may have most of the log's voters. The verdict is the same. **Before, the control's failure was reported without that rack** |
| `TestALoadThatIsUpsetHalfWay…`, its last part | The loader is held before it converts, where its node was stopped before the commit | A drop now needs that node's answer. It still falls between the load's beginning and its commit |
| `TestASmallLoadTakesFourRoundsOfConsensus` | One round, which publishes it | Stricter |

Checked by a second reader, against the diffs and without running the reproductions. The table is true, and nothing is weaker than it says, with these remarks:

- `TestACommitWhoseAnswerIsLostEndsItsCommandOnce` had stopped counting the table's rows. It now publishes the load and counts them again.
- `TestALoadThatIsUpsetHalfWay…` no longer drops the table after every split has been stored, so no test on real processes has a drop just before the commit.
- M3260 and M3266 used to show that one returning node reports the failure. They now need most of the site, so jobs wait longer for the same answer.

## `TestOneSeed` of `lab/chaos`

Three sites load one page at the same moment, and two used to be refused. Now all three may confirm it, and the test hung on the debt that follows. Its client now applies the remedy: all but one site drop the day, load again, and run `braid forgo`.
The race, the seed, the faults and the check that each page counts once are unchanged. It is weaker in one way: a `forgo` would also end a debt that braid had wrongly kept. Nobody else has checked this.

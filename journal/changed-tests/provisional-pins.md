# Tests that changed with provisional pins

[The rule](../provisional-pins.md): a job is reported as waiting until its sites have answered, and drops its pin whole for a delayed notice. The recorded check's judges and clients are unchanged.

## Tests of the old rule, which went with its code

All were in `internal/run/driver`, but for the last three rows, which were in `internal/ledger`.

| Test | Why it went | Its twin |
|---|---|---|
| `TestBugM680`, `TestBugM721` | They are closed. M721's expected the first pin's rows, and the job now reads the newer version. | `TestAJobDropsAProvisionalPinWholeForADelayedNotice` |
| `TestAJobThatStartsAgainReadsItsFirstPinAndTheLoadsThatFitBesideIt`, `TestAJobThatStartsAgainOutlivesALaterReplacementAtTheLateSite`, `TestAJobThatStartsAgainForACommittedLoadOutlivesALaterReplacement`, `TestAJobFailsIfALateLoadThatAddsRowsMayBeLost`, `TestAKeptPartitionDoesNotCountAsSealedWhileALoadIntoItIsOwed`, `TestARevertAtASiteThatToldLateIsNoLoadThatAJobHasMissed` | No table is made of a pin and additions. | The same, for a provisional pin. `TestAJobThatStartsAgainAfterItsPinWasFinalKeepsWhatItHadPinnedOrFails` and `TestASiteThatAnswersAfterThePinIsFinalStartsTheJobAgainWithWhatItHadPinned`, for a final one. |
| `TestAnIdleRunBeforeAJobDoesNotGiveItALaterReplacement`, `TestASlowClockDoesNotGiveAJobALaterReplacement`, `TestAJobDoesNotLeaveOutAReplacementThatBeganBeforeItsPin` | They forbade a replacement that began after the job was reported as running. It is not reported so before the site has answered. | `TestAJobIsReportedAsWaitingUntilItsSitesHaveAnswered`, and the twins above |
| `TestAJobStartsAgainOnlyForALoadThatMayHaveBegunBeforeItsPin`, `TestANewDriverKnowsHowOldThePinIs`, `TestBugM394_Pin` | No times are compared. | `TestANoticeFromBeforeTheSubmissionDropsNoPin` |
| `TestALoadThatWasAddedToAPinStartsTheJobNoMoreAndIsKeptToo` | Nothing is added. | `TestAJobDropsAProvisionalPinWholeForADelayedNotice` demands that the second attempt is the last. |
| `TestANewDriverDoesNotStartAgainForASiteThatTheLastOneHadHeard`, `TestANewDriverWaitsForADarkSiteUnlessTheLastOneHadItsAnswer` | A site that has answered is not asked again, even for another pin. | `TestAJobIsReportedAsWaitingUntilItsSitesHaveAnswered` |
| `TestAJobThatStartsAgainOutlivesAnExpiryUnlessThatTookTheLateLoad`, `TestAJobHearsOfALateLoadForADateThatHasExpiredSinceItsPin` | Any delayed notice drops the pin, whatever its dates, and the gate judges expiry as for any job. | `TestAJobDropsAProvisionalPinWholeForADelayedNotice`, whose notice owes nothing; `TestAJobFailsForExpiredRowsJustIfItNamesTheirDates` in `cmd/braid` |
| `TestAWaitingJobWaitsForAnEarlierLoadWhoseNoticeComesAfterItsFirstLook` | The job pins, drops that pin, and then waits. | `TestAJobWaitsForALoadWhoseNoticeComesBetweenItsFirstLookAndItsPin` |
| `TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin` | `Overlooked` is gone. | `TestAJobDropsAProvisionalPinWholeForADelayedNotice`, whose loads all overtake their notice |
| `TestManyDelayedNoticesTakeLittleRoomAndNoneSeemsLaterThanItWas` | The record is one constant. | None is needed. |
| `TestAJobThatStartsAgainFailsIfTheOwedFilesAreInALoadThatItLeavesOut` | No load is left out of a version. | None is needed. |

## Tests that waited for `running` where the rule says `waiting`

- `TestAJobThatStartsAgainKeepsWhatItHadPinnedOrFails` makes the pin final first, and says so in its name. It gains a case, and demands that the next pin is not provisional.
- `TestAReplacementThatIsInterruptedHappensOnceAndSparesRunningJobs` (`cmd/braid`) waits for the job's first stage, and the replacement lists the job as waiting. It demands the same pinned rows.
- `TestAJobThatWasPinnedBeforeASiteCouldTellOfItsFailedLoadStartsAgainAndWaits` (`internal/node`) knows that the job has a pin by its having no reason to wait at the gate.
- `TestAJobWaitsForASiteThatIsDarkWhileOthersLoad` (`internal/node`) knows that a partial job has a pin by its state or by its stages.
- `TestASubmissionIsKnownByItsRequestID` (`internal/serve/service`) reads the pin from the ledger, and demands the state `waiting`, since its cluster has no driver.
- `TestAJobOnASealedTableWaitsEvenForItsFirstLoad` (`internal/serve/service`) reads the state from the ledger, since a pinned job would now pass for a waiting one.
- `contended.beside` and a benchmark in `internal/node/hog_test.go` demand that a job has not ended, where they demanded `running`. The first has already seen its tasks on every node.
- The reproduction of M330 demands `waiting` while the site is cut off. It accepts the version from before the revert or after it, and still demands that every job finishes. Its control demands the pinned rows.

## An independent reader's verdict (a model's)

Every test that the change deleted is in the first table, and went with its code. I read the changed tests and the twins, and only the names of most deleted ones. The second list's tests are as strict for the new rule.
M330's reproduction accepts two answers, but both are versions that the table had while the job was reported as waiting, and its control still accepts one.

One case had no twin: a loader that overtakes a notice which its site still keeps, from `TestAWaitingJobWaitsForAnEarlierLoadWhoseNoticeComesAfterItsFirstLook`.
No test of the driver kept a letter any more. `TestAPinStaysProvisionalWhileASiteKeepsANoticeOfItsTable` does.

## A second independent reader's verdict (a model's)

The fixes for running totals (M1020, M1021, M1300 to M1302) and the test of a kept notice removed no line of any test.
`own_output_dates.txtar` demands exact totals after each remedy. It has no night whose date is only in a filter; see [M1303](../bugs/M1303.md).

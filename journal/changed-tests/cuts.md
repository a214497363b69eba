# Tests that changed when cuts replaced the provisional pins

All are in `internal/run/driver`, unless they are named with a folder. Their loads now go through the site's log.

| Was | Is | Why it is as strict |
|---|---|---|
| `TestAJobDropsAProvisionalPinWholeForADelayedNotice` | `TestAJobIsPinnedAgainForALoadThatDoesNotFitItsVersion` | It has the same four cases, and two more. Three expect the same rows and attempt. If only another table has lost rows, the job now keeps its first pin, and reads the late load with it: 12 and 2 rows, where a second pin gave 12 and 1. Both are allowed, since the drop came after the submission |
| `TestANoticeFromBeforeTheSubmissionDropsNoPin`, `TestRecentNoticesOfLaterCommandsDropNoPin`, `TestARecentNoticeOfAnEarlierCommandDropsAPinThoughLaterOnesFollowIt` | `TestAJobReadsEachConfirmedLoadOnceWheneverThatIsPublished` | There are no notices. The promises were that an earlier load is read, and that a later one restarts nothing. It checks the exact rows, and that there is one attempt |
| `TestAJobWaitsForALoadWhoseNoticeComesBetweenItsFirstLookAndItsPin` | `TestAJobWaitsOnlyForTheLoadsThatWereOpenWhenItFirstAskedAndThatItMayRead` | The wait now comes after the pin, so there is no such gap. It also changes the driver |
| `TestAPinStaysProvisionalWhileASiteKeepsANoticeOfItsTable` | `TestAJobWaitsForASiteThatHasNeverHadItsTableOnceThatSaysItIsLoading` | The same wait, and then the rows |
| `TestASiteThatAnswersAfterThePinIsFinal…` | `TestASiteThatAnswersAfterAJobRuns…` | The same, and the job must also keep the rows of a tail |
| `TestAFailureOnAProvisionalPinCountsOnlyOnceThatIsFinal` | `TestAFailureGivesWayToASiteThatHasTheJobPinnedAgain` | **This promise is narrower.** A failure waits 5 s for the sites, and no longer for a dark one. That site's rows are not mapped before it answers, so its correction of its own bad row cannot come too late |
| `TestALoadThatFailsWhileAJobWaitsForASiteDropsItsPin` | `TestALoadThatFailsWhileAJobWaitsForAnotherSiteHoldsIt` | It also has a load that was repeated. **The job must have been held up,** by a site that failed to answer, said that it waits, or took over a second. The check now costs a round trip |
| `TestAJobThatHasDroppedItsPinAsksItsSitesAgain`, `TestAJobStopsAskingAgainIfItsPinsAreAlwaysDropped`, `TestAJobThatHasDroppedItsPinPassesOver…` | `TestASiteThatNeverStopsReplacingStartsAJobAgainOnlyOnce` | The bound is one restart, where it was 16. The rows are exact, and `braid retry` forgets the bound |
| `TestADarkSiteThatLoadsATableIsAwaited…` | The same | An open first load now shows in the grant's record, and it has one more case |
| `TestWhatBecomesOfAnAwaitedLoad`, `TestAJobThatAwaitsAnAnnouncement…`, `TestALateSiteMayLoadTheRestButNotForEver` | The same | The same cases and expectations, on what the site's log shows |
| `TestThePublishingWriteItselfLooksForDelayedNotices` | `TestAJobPublishesOnlyOnceItsSitesHaveAnswered…` | An answer is now final by itself, so the write has nothing to look for. It still must not come before the answers |
| `check/bugs/M2847` | The same | Its load failed because the ledger was out of reach. That now succeeds, so its file has a bad row. The verdict is unchanged |
| `cmd/braid` `TestAReplacementThatIsInterrupted…` | The same | The paused site holds the job through a second table, since dropping a column of its own table is now refused. Every expectation is unchanged |

Checked by a second reader: every removed test of `internal/run/driver` has a successor, and the bodies of the two marked above and of `M2847` were compared with the old ones. The other rewritten bodies were not.
Those two are weaker, just as stated, so no test now has a job fail for a bad row while a site is dark. One rename is not in the table: `TestAProvisionalJobFailsAtItsDeadline…` is `TestAPinnedJobFailsAtItsDeadline…`, with the same body.
| `internal/node` `TestAJobThatWasPinnedBeforeASiteCouldTell…` | The same | The other sites are killed, and not paused, as in its neighbour. It failed its own precondition: the ledger had the debt when they woke, so the job was never pinned. The assertions are unchanged |

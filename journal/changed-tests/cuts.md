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

## A further comparison

A second reader, a model, compared the tests of every row above with those of 8f4f34e1, and their fixture in `night_test.go`. It also read the changes to existing tests in `internal/node` and to existing reproductions in `check/bugs`.
It ran nothing, and did not read the code under test. Every row is true as written, except for the first three below.

| Test | What is weaker |
|---|---|
| `TestWhatBecomesOfAnAwaitedLoad` | For a removed site, the test itself now skips the call that notes open loads. So it no longer shows that such a site's open load holds no job. That rule is now in `inquiry.go`, and no test of this package gives an inquiry a removed site |
| `TestASiteThatNeverStopsReplacingStartsAJobAgainOnlyOnce` | It does not assert that the second attempt asks the site again, which `TestAJobThatHasDroppedItsPinAsksItsSitesAgain` did. It checks only the rows and the attempt |
| `TestAJobPublishesOnlyOnceItsSitesHaveAnswered…` | It has no case in which a site has answered and the job must still not publish. The old test had one, for a late load. Here that would be an answer which says that the pin is out of date |
| `TestAFailureGivesWayToASite…` | Narrower, as its row says. It also no longer checks that the waiting job's status names the failure and the silent site |
| `TestALoadThatFailsWhileAJobWaitsForAnotherSiteHoldsIt` | Narrower, as its row says |
| `TestAKeptVerdictAndASleepingJobAgreeWithAFreshJudgement` | **It was not listed.** Its random histories no longer compare waits for open loads, which have left the gate, and every site publishes after each step. The tests of those waits in this package are now fixed cases |

These changes were not listed either, and loosen no assertion:

- `TestASmallJobWaitsForTwoRoundsOfConsensus` no longer excuses the read of delayed notices, so it is stricter.
- `TestALateSiteMayLoadTheRestButNotForEver` is handed the site's activity, where it worked that out from the table's loads. Its times are the same.
- `LACKS_INPUT` in `check/bugs/plain.py` counts one more reason as a lasting wait, "may have lost its newest".

Every test function that is gone since 8f4f34e1 is listed in this folder, by its name, its file or its package. Those of `storage/outbox` and `announce_batch_test.go` are listed only as a whole, in [loads-in-the-sites-log.md](loads-in-the-sites-log.md), with successors for one promise.
That page names none for these: a site's backlog takes one write, one table's backlog does not delay another's, and a notice of version 1 is read. The reader did not establish whether other tests cover them.

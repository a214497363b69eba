# Tests that failed in CI by chance

CI failed three commits that had passed the same suite here. These are the tests of the third time, and those found by playing the slow tests over and over.

| Test | What was wrong | Now |
|---|---|---|
| `TestAJoinGoesOnFromAMadeTablesOtherCopy...` and its sibling | They stopped the driver when the job was recorded, and then paused a site. The short way starts a job while it is recorded, so that site could map first, and the job never needed the other copy | The site cannot start a task until it is paused. The join's test takes "finished" as well as "running" before its drop, and gains the sibling's demand for the warning that it read elsewhere |
| `TestASmallLoadTakesSixRoundTrips` | It divided wall time by the round trip. CI saw 9.6 in the best of ten tries at one site and 6.3 at the other. 14 runs on crowded cores here gave 3.3 to 8.0. **The cause in CI is not known.** A node that uses another site's member of the ledger would take nine | `TestASmallLoadTakesFourRoundsOfConsensus` counts the node's requests, and allows no fifth. `TestALoadOfOnePartitionDoesNotWait...` shows that one of the four is not awaited |
| `TestASmallJobTakesFourRoundTrips` | The same method, with a margin of one round trip. It had not failed | `TestASmallJobWaitsForTwoRoundsOfConsensus`, with the simulator's `TestASmallJobsRoundTrips` for the job's own messages |
| `TestALateRuleSaysWhatHasLeftAndBringsItBack` | Once, placement kept both copies inside the region, so the test's own precondition failed | An outside site has ten times the rows of the table that is made. No assertion changed |
| `TestTheFilesThatLogOwnersHaveAreReadAndMayDrift` | It took two queries in a map's order. One binds only to the widened types, and a submission is bound before the files are listed again | The queries are sorted. No assertion changed. The refusal is real: a user must run another job, or `braid attach`, first |

The slow tests and reproductions were played about 6,000 times in all, on three commits. Only those last two failed by chance.

The counts would not see a new call between sites that is not the ledger's, or work that stops overlapping. `bench/trips.py` and `bench/loads.py` time those.

An independent reader's verdicts are in [manual-round-review.md](manual-round-review.md).

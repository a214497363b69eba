# Second readings, and tests made strict again

The reader is a model that wrote none of braid's code.

## Changes that nobody had checked

| Change | Verdict |
|---|---|
| `TestOneSeed` of `lab/chaos` | Sound. It runs `forgo` only on a day that two sites did both confirm, and only once one holder is left. Its readers still demand each page once |
| The residency test's links of 8 Mbps | As strict. It still demands a slice |
| `awaitCopied`, `TestACopySurvivesFaults` | The assertions are the same, and the rest of 5 s decides none. No test shows that a cluster which is never idle gets a lost copy back, which may take an hour |
| M2268 | **It was weaker:** a replacement that had sent its commit before the pause passed without a race. A lease on its file now stops it first |
| M931 | **It was weaker, and would flip.** [It now excuses only the late finish](../bugs/M931.md#the-test) |
| The fix of M3652 | Sound, and errs towards waiting: one part with a reason keeps seals from settling a whole record. The gap at a takeover is narrower than its page says, since the new driver does wait for a second answer of each site that is in reach |
| The fix of M3190 | Sound for its case. A node forgets that it was dark once its log answers, and not once the lead has published. A log that answers for a moment and goes down again is then treated like a dark site that never had the table, which is a documented limit |

## Made strict again

| Was weaker | Now |
|---|---|
| `TestWhatBecomesOfAnAwaitedLoad`, a removed site | `TestAnOpenLoadHoldsNoJobOnceItsSiteIsRemoved`, through a real inquiry |
| `TestASiteThatNeverStopsReplacing…` | It demands that the second attempt asks the site |
| `TestAJobPublishesOnlyOnceItsSitesHaveAnswered…` | `TestAJobDoesNotPublishOnAnAnswerThatItsPinIsOutOfDate` |
| `TestAFailureGivesWayToASite…` | `TestABadRowFailsAJobThoughASiteIsSilent` has the status and the failure |
| The users of `loseNextAnswer` | `TestADropWhoseRequestForAPauseIsUnanswered…` loses the answer that they spare |
| `TestTheLedgerDoesNotGrowWithSplitsOrFiles` | It holds the site's log to the same limits, before that is trimmed |
| `TestAnAnnouncementHoldsNoDrain…` | The ledger must have no open load, and the removed site's log only the killed command |
| The outbox: a backlog takes one write | `TestASitesBacklogOfLoadsAndFailuresTakesOneWrite` |
| The outbox: one table does not delay another | `TestOneTablesBacklogDoesNotDelayAnothers` holds one table's batch for ever |
| The outbox: a notice of version 1 is read | It had a successor, `TestAKeptNoticeIsRead` in `internal/node` |

These stay as they are:

- `stores` looks after the logs are trimmed. A log is at the site whose rows it describes, so a value there has not left its region.
- `TestAKeptVerdictAndASleepingJobAgree…` compares kept verdicts with fresh ones, and none is kept for an open load any more.
- `TestALoadThatFailsWhileAJobWaits…`, M2205, M3260, M3266, M2844 and `TestOfTwoCommitsThatCross…` follow promises that the product has narrowed.
- `TestALoadThatIsUpsetHalfWay…` cannot stop the node before the commit, since a drop needs that node's answer.

## Changed by this reader

`TestAFullBatchIsPublishedAsOneLoad…` ran into its fixture's two minutes in four of four runs, on a starved core or frozen. Its 515 loads are each compared with all before them, which takes 6.5 s of CPU time without the race detector.
That limit only ends a test which hangs, and is 20 minutes for this one. Its assertions are the same. `TestALoadReadsABoundedPartOfALongHistory` met the same limit when frozen, and has ten minutes.

`TestAFileThatTwoSitesConfirmAtOnce…` failed once in 450 runs, with the debt at the other site. The fixture's `AnswerBarriers` flushed a site's log whenever its gate was out of step, and so could publish a test's next load.
It now flushes only when it is asked to pause, and otherwise just opens the gate. 900 further runs passed. No assertion changed.

M2563's set-up took the sites with the job's files for the output's two, straight after the job. A copy that is begun at one site and rerouted stays there until the attempt is swept, so the script now waits until two are left.
That cause is from reading, and was not reproduced. The trial and its verdict are the same.

`braid lab up` now allows programs, so ten reproductions that added that key could not start their nodes. They no longer add it, nor restart the nodes only for that.

`TestAJobThatHasWaitedForATwin…` showed a data race in two of two frozen runs. A test's etcd hands every watch the same events, and the wrapper that stands for a site's log shortened their keys in place. `ledgertest` now copies them. Real nodes use neither.

The shippers' readers now run `braid forgo` when a site says that it passed over files in the dark beside a drop, as the message says. Seed 83009 waited for that. No limit or judge changed.

## Second readings of the others' changes

| Page | Verdict |
|---|---|
| [edges-14.md](edges-14.md) | Each row is true, by the diff. `TestAFailedLoadAddsNothing…` follows a narrower promise: a load is now whole for each partition, and `docs/guarantees.md` says so |
| [cold-14.md](cold-14.md) | The last two rows are as strict. **The first is weaker.** Its excuse rests on braid's own verdict when the job runs alone. The stricter one, which also demands rows that fit on no node, was tried and does not hold for seed 50284. Three seeds are left with no excuse, and nothing shows that they still reach the placement by room |
| `TestRowsThatLieTogetherStayAtHome`, not listed | Its keys are now text, so that it fails without its rule. Stricter |
| [clients-14.md](clients-14.md) | By its table, and not by the diff: each refusal that became a feature has a successor on something that is still refused |
| `TestEachCloudIsAskedAgainAfterOne503`, not listed | Its successor has the same three calls under five kinds of fault. Stricter |

Another model read the two changes to `ledgertest`, the limit of 20 minutes and M2563's wait by their diffs, and found them as strict. Nobody has read this page's other changes second.

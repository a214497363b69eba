# Tests that raced the system that they test

CI refused four commits in a row, each for another test that fails only now and then. Each cause was in the test.

## Holding a node at a step

`labtest.Cluster.Hold` blocks the goroutines that reach a crash point on chosen nodes, until the test releases them. `Await` fails the test if none gets there.
The older traps stop or kill a whole process, and whichever comes first. A stopped node is soon taken for dead, so a trap is itself a fault and cannot aim another.
A held node goes on answering its peers.

## The changes

| Test | Old | New |
|---|---|---|
| `TestClients/pgx/the_node_outlives_any_query_that_it_answers` | Demanded "memory" of a query that needs 1 to 2 s of CPU time to fill the memory, and is allowed 2 s | That query must get SQLSTATE 54000 from either limit, and a new one that allocates nothing must get the CPU limit. The catalog's `TestEachLimitStopsAQueryAndTheNextIsAnswered` gives the old query an hour and demands "ran out of memory". `TestAClientIsToldThatItsQueryRanOutOfMemory` has the text that a client gets |
| `TestAJobOutlivesARelayThatDies` | Polled for a relay and killed it. It had not been mended | The relay is held with a piece that it has not sent on. The assertions are the same |
| `TestGroupsMoveWhileTheirReducerIsDark` | Polled for a reducer and cut it off | The reducer is held before it reduces. The assertions are the same |
| `TestPiecesOfAnotherRun...` | The job could end before the kill | It is held before it publishes. The aim and the assertions are the same |
| `TestAJoinGoesOnFromAMadeTablesOtherCopy...`, `TestAJobReadsAnOutputsOtherCopy...` | The earlier mend kept the site from starting processes, which is a second fault. The join's drop could come after the job had ended | The site is held before it maps, and is paused there. The join is held before it looks for other copies until the drop is done, and must say that it started again |
| `TestAskingFirstSendsFewerBytesAndTheSameRows` | Polled counters of tasks, so a late fault tested nothing | Each fault comes while a node is held, before a delivery or before a rebuild. The second fault used to come just after the first rebuild, and now comes just before it |
| `TestSmallDisks`, the cheap scan | The large job had to outlast the scan | The large job's combines are held, so it keeps its room. A scan that waits for it never ends. The assertions are the same |
| `TestALoadOfVeryManyFilesCanBeAnnounced`, `TestForgoingAFailedFirstLoad...` and all others of that fixture | A notice that took over 3 s went to an outbox that did not run. The earlier mend ran it for one test, where the outbox's limit of 4 s could still fail | The fixture puts both limits out of reach. A second test, `...ThroughTheOutbox`, sends the 500,000 files by the outbox every time |
| `TestAPauseStopsAllOfACommandAndIsNotItsSilence` | The command was ended after 2 s of silence unless the test had paused it by then | `TestAPauseStopsAllOfACommandAndItsTask` has the same steps with an hour's patience, and shows that the process which counts the silence stops too. `TestAPauseIsNotACommandsSilence` feeds that count ticks which are an hour apart, and demands the exact tick at which it gives up |
| `TestAThousandTablesAreListed...` | 45 s, which is 187 round trips of its link | At most 60 requests in sequence. The two commands take 7 and 5 |
| `TestATableOfManyLoadsCanBeDropped` | 30 s for each command | At most 20 requests, counting repeats. They take one or two. It no longer bounds their CPU time |
| `TestScripts/own_output` | A total had `--deadline 2s`, which its retry keeps, and waited for another job. It failed if that job took 2 s | A bad row fails the other job's first run, so neither has a deadline. The assertions are the same, and it demands that reason too. The script's first part still has a night that fails by its deadline |
| `TestAPinStaysProvisionalWhile...`, `TestAFailureOnAProvisionalPin...` | Demanded that the job names site b, which it does only once it has heard site a | They first wait until it has |
| `TestASlowWriteHoldsUpOnlyItsOwnFile` | Put a stuck write in the place of a real one that could still be under way | It waits for the real one first |

**A wrong guess.** `TestPiecesOfAnotherRun...` first held site a after its first reduce. Site b may reduce every group, and a then has only copies, so that hold was never reached.

## Checked, and left as they were

- `TestASmallLoadTakesFourRoundsOfConsensus` and `TestASmallJobWaitsForTwoRoundsOfConsensus` count requests and use no clock. Both take the best of their tries, since a node's upkeep adds rounds.
- `TestOnePauseStopsEveryThread...` finds its command by name, and has an hour's patience.
- `TestACostlyConditionOnAThousandDaysIsPlannedInFiveSeconds` takes 0.21 s of its 5 s of CPU time under the race detector on crowded cores.
  The planner no longer scans any day for that condition, so there are no days to count, and the time is all that the test checks.
- `TestAnOlderListingDoesNotUndoARepeatedAttach` fails if listing one file takes 10 s. Without its deadline it would miss a job that is held for a while.
- `TestAPinStaysProvisionalWhile...` still needs one call on loopback to be answered within the product's 3 s.
- `TestAMemberWhosePagesLeadInACircle...` sleeps 2 s and relies on no later commit. The two tests beside it take 2 s of serving for a member at rest.

None of these was seen to fail.

## What was read and run

All runs were under the race detector, on four cores, and each was made once. That finds a likely failure, and not a rare one.

**Late on purpose.** The seven tests that use a hold passed with each fault 20 s late, and with the cheap scan 60 s late.

**Read.** Every line that tests and their scripts have gained since 571efa79 was searched for sleeps, clocks, timeouts and deadlines.
Most of the new tests of real clusters were read: those of `cmd/braid`, `lab`, `lab/residency`, `plan/dml`, `run/compact`, `run/driver`, `run/slicer`, `serve/direct`, and the folders below `serve/service`.
So were those of `run/wan`, the mesh's versions, the voter's memory and steward, and `confine`'s exit statuses.

| The new tests of | How they ran | Outcome |
|---|---|---|
| `kernel`, `kernel/confine`, `mesh`, `run/wan`, `run/site`, `ledger/voter`, `serve/survey`, `storage/outbox`, `source/origin` | Each on one core, beside two busy loops | 95 of 95 passed |
| `run/compact`, `run/slicer`, `serve/direct`, `serve/flight`, `serve/web`, `egress`, `monitoring` | The test's process was stopped for 1.5 s again and again | 22 of 25 passed. Three of `compact` ended with no verdict, as a killed process does |
| `run/driver`, `run/attach` | Four at once | 63 of 63 passed |
| `lab/residency`, `cmd/braid`, `nights`, `rights` | Four at once | 12 of 16 passed, and two need an earlier release. `TestNoPlanSendsAMarkedValueOut` and `TestNoCommandShowsAMarkedValueOutside` were cut off after ten minutes |

The three are `TestATableSurvivesADrain`, `TestATableSurvivesALostSite` and `TestAReaderMovesToTheOtherCopies...`. The shell that had started them ended at about that time,
and Linux hangs up an orphaned process group that has a stopped member. That cause is a guess. They passed in the same mode under a shell that stayed.

**Only searched, and not run under stress:** the other new tests of `base`, `decide`, `ledger`, `plan`, `sim`, `run/load`, `serve/pgwire`, `serve/membership`, `source/lake`, `storage/keep`, the client and the dbt adapter.
The tests that came with disk format 9 were not looked at.

## The check

A second reader (a model) read each change, `labtest.Hold`, and the tests that took over a part of an old one. The holds keep every assertion, and fail if their step is never reached.

- **`TestATableOfManyLoadsCanBeDropped` had lost its bound on work.** Its two commands now also have 30 s of CPU time together, in the test and its member.
- `TestAThousandTablesAreListed...` is three times as strict about round trips, which were its bug. It no longer bounds other work.
- The pause and the query that fills the memory are each checked in parts now, and no longer from end to end. Together the parts have each old assertion.

It ran `TestATableOfManyLoadsCanBeDropped` and `TestAPauseIsNotACommandsSilence`, without the race detector, and both pass. The others were only read.

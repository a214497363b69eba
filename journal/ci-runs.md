# Runs of CI

Each is `.ci/run` in a fresh clone, on 32 cores. A commit cannot record the run that tests it, so the newest run may be missing.

| Commit | Beside | Result |
|---|---|---|
| 114da1e8 | Other builds and tests, at a load average of up to 200 | Two tests failed, and the run ended after 40 minutes, before the reproductions |
| 274adc0b | Nothing | One reproduction of 440 broke, and all else passed, in 41 minutes |
| 66e960da | Nothing; this was CI itself | One test failed, for [a choice of sites that it took for granted](changed-tests/residency-output-control.md). The reproductions did not run |
| 25f2487d | Other builds and tests | The quick tests failed after 4 minutes, on [a file that the loader now refuses](changed-tests/tap-of-null-rows.md) |
| d1563f91 | Nothing, until the race tests had failed | One test failed, for [a slice that it did not expect](changed-tests/slices-after-chaos.md). The reproductions ran apart, and M1760's broke |
| a81cffc7 | Nothing; this was CI itself | Passed in 47 minutes. Only the quick tests, `lab/chaos` and the reproductions had been run on that commit beforehand |
| ad487376 | Other builds and tests | Staticcheck failed after a minute, on a new deferred call |
| 0ff00621 | Other builds and tests | Three race tests failed. [One](changed-tests/value-in-an-attached-files-error.md) and [another](changed-tests/withheld-errors.md) expected a whole value in an error, and the third found a fault in the fix of [M2502](bugs/M2502.md). It was stopped before the reproductions |
| 98f67953 | Nothing | Passed in 49 minutes |
| 98f67953 | Nothing; this was CI itself | One reproduction of 573 broke. Only the log's end was kept, which does not name it. [M2800's](changed-tests/missed-kill-in-m2800.md) is the likely one, as below |
| dfaaaf3e | Nothing; this was CI itself | One test failed, for [a fault of the product](bugs/M3320.md). No full run had been made on that commit |
| 27df1240 | Other builds and tests | One reproduction broke, for [a race in its set-up](changed-tests/voters-before-a-kill.md), and all else passed, in 48 minutes |

`TestAJobWaitsForTheLoadsThatBeganBeforeIt` showed a fault of a new fix, [M2191](bugs/M2191.md).
`TestALoadThatIsUpsetHalfWayCanBeRepeatedAsItsErrorSays` had [two races of its own](changed-tests/silent-loader.md).

The reproduction was Z3's. It ran the checkout's binary as another user, and that clone lay in a folder which only root could enter. It now runs a copy, and asserts what it did.
A second reader, a model, read that change and ran the script. It is as strict: the user, the modes and the verdict are the same, and the control shows that the copy runs.

## Failures outside a full run

- `TestAMemberThatDiffersFromTheOthersCostsTheSeat` timed out once. [M2312](bugs/M2312.md) has the likely cause.
- In a run of all reproductions at 775773e2, that of M2268 broke. It stopped two nodes to end the quorum while they were still learners, as it then did in five of ten tries.
  `plain()` now waits until three nodes vote, in a cluster of three nodes or more, unless it has just two sites.
  A second reader, a model, read that and ran M2268. It only adds a wait to the set-up, and a wait in vain breaks the script, so nothing is looser.
- In that run of 434, the only other failure was that of [M2247](bugs/M2247.md), which showed a backup that never ended.
- The tests of `run/compact` once never began. Their source was rebased between the build of the tests and that of the nodes, across the commit that refuses older clients. That is the likely cause; they passed from one commit.
- Three tests of `run/compact` died without a verdict while their process was being paused on purpose, probably from a hang-up signal when their shell ended. That was not confirmed.
- Two seeds of the recorded check were stopped after nine minutes on crowded cores, and have no verdict. One had given up waiting for two sorts, which was not traced.
- The race tests and the reproductions of 66e960da ran beside other work, at a load average of up to 150. All 440 reproductions came out as expected. One test of the mesh failed, which was [M2680](bugs/M2680.md).
  The test of stored keys failed too, since that run was built with `-trimpath` and had no `GOROOT`.
- The race tests of b40e7e42 ran at a load average of up to 360. Beside that same refused file, and a list of open bugs that was not yet up to date, two tests failed.
  One [raced two checks](changed-tests/mute-lead.md). `TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated` ran out of its two minutes: since partitions are compared by value, each notice parsed every owed name again and again, partly by patterns.
  That is mended, and the test is unchanged. It then took 54 s of CPU time under the race detector, and parsing no longer showed in its profile.
- J1 failed twice on three crowded cores, once with a job that did not finish after its input had come. Both outputs were cut, so **the cause is not known.** Its jobs had 30 s, which was the cause [when it failed again](changed-tests/running-jobs-in-j1.md).
  It has passed in every later run, one of them on a single crowded core and three at a load average of 300.
- Seed 16201 of the recorded check failed, on a build from just before b16f6b65. Three clients ran out of patience within two seconds, while other tests had the load average at about 360, and no site of the region went dark.
  It found no wrong answer or loss in 5,213 calls under 43 faults, and `braid forgo` was played. It was not played again.
- All 515 reproductions ran forty at a time, just before 479197ae. Two were not as expected: [X5 and M2563](changed-tests/restore-after-a-query.md), each for a race in its set-up.
- Seed 2804 of the recorded check failed at a81cffc7, at a load average of 142, with 179 reports of jobs that took too long and no wrong output ([the tester's report](testers/exchange-and-record.md)).
  Its stall was looked for in the scheduler, by reading and with modelled nodes, and no starvation was found. On two slots, beside another user's three hogs and a stream of shorter jobs, eight jobs of seven steps all ended within twice their tasks' total time, with tasks of 0.5 to 14 s.
  A job is told that another "holds them without progress" once it has finished no task for 15 s, holds no slot, and any hog runs at the site. That is so even if the hog has only its user's share, so the words do not show starvation. The seed was not played again.

## Tests that draw a fresh seed

These ran many times at 98f67953, on crowded cores and without the race detector, and none failed. That does not rule out a failure in one run of some hundreds.

| Test | Fresh draws |
|---|---|
| `TestAKeptVerdictAndASleepingJobAgreeWithAFreshJudgement` | 164 |
| `TestAMirrorThatFollowsChangesEqualsATableMadeFromScratch` | 142 |
| `TestLeadsSettleAfterRandomFaults` | 185 |
| The three properties of the voters' seating | 100,000 each |
| The two properties of scrubs and restores | 10,000 each |
| The property of covers, in `base/piece` | 200,000 |

## The search for the reproduction that broke

All 562 scripts ran four times at 98f67953, 18 at a time on nine cores. Two of the 2,248 plays were not as expected.
M2800's broke, and [now counts its hits](changed-tests/missed-kill-in-m2800.md). [M1740](bugs/M1740.md) showed its bug, and is open again as a race. The runner now repeats every failure at the end of its output.

## The recorded check at 64ed5a77

The plan was 16 seeds by someone who wrote no fix, each on four cores of its own. The lead developer started them, eight at a time on 32 cores, and some builds and tests shared those cores. None was played again.
Seeds 17001 and 17002 ran earlier, at 98f67953, and the others at 64ed5a77. The table has the kinds of report that each run printed.

| Seed | Result | Load average |
|---|---|---|
| 17001 | Passed | 58 |
| 17002 | Failed: `incomplete`, `work_goes_on` | 105 |
| 18001 | Failed: `work_goes_on` | 343 |
| 18002 | Passed | 341 |
| 18003 | Failed: `failures_have_cause`, `work_goes_on` | 351 |
| 18004 | Failed: `work_goes_on` | 296 |
| 18005 | Failed: `failures_have_cause`, `incomplete`, `work_goes_on` | 379 |
| 18006 | Failed: `work_goes_on` | 293 |
| 18007 | Passed | 280 |
| 18008 | Failed: `work_goes_on` | 361 |
| 18009 | Failed: `work_goes_on` | 369 |
| 18010 | Failed: `work_goes_on` | 210 |
| 18011 | Passed | 243 |
| 18012 | Passed | 126 |
| 18013 | Failed: `work_goes_on` | 371 |
| 18014 | Failed: `incomplete`, `work_goes_on` | 266 |
| 18015 | Failed: `work_goes_on` | 288 |
| 18016 | Failed: `work_goes_on` | 384 |

In 17002, `braid forgo` took over 30 s on a busy table. By reading, `checkSentAfter` rejects each try that another write overtakes; that is not proved.
In 18003 and 18005, jobs failed with "table rates has been dropped", for which the judge saw no cause. [These failures were traced later](last-recorded-check.md). The table lacks three reports, since a run prints only eight.

Five runs of `TestChaos` began, each with `-seeds 3800` (about 10,000 seeds), from 4000000 in steps of 10000. 5 of them had ended when this was written, with 1 failed seeds.

- Seed 4004010114, not traced: `at 1m51.2s: job7 failed without cause: it does not fit on the disks at site b, even with no other job's scratch: it has room for 40 MB there`

Among some 4,000 earlier seeds from 3180000000, seed 15180000045 failed, and fails again when it is replayed: a job fails for a lost split, and the simulator sees no cause. It was not traced.

## The refusal of dfaaaf3e, and the search for more

CI refused dfaaaf3e for `TestNoCallFillsANodesMemory`. The product was at fault ([M3320](bugs/M3320.md)), and the failure showed most readily on a quick machine.
After the fix, the whole test ran over 20 times at a high priority. The highest peak was 1,195 MiB, against a cap of 1,536.

- **A full run at 27df1240 failed** after 48 minutes, on cores that other work shared. Every Go test passed, and one reproduction broke, [for a race in its set-up](changed-tests/voters-before-a-kill.md).
- The Go tests that are new or changed since a81cffc7 ran 15 times each under the race detector, apart from those of `budget` and `pgwire`. None failed. Those of `voter` reached the command's limit of 40 minutes first.
- **The tests of `run/driver` once ended with no message,** under load. A read of the tests' etcd after its stop ends the process, as a probe showed, and a restored member stops before its test's goroutines are awaited.
  `ledgertest` now refuses such reads, and etcd's fatal errors are printed. The probe gave a panic and not silence, so this is the likely cause and is not proved.
- **`TestManyMovesShareAWriteAndEveryVersionHasEachRowOnce` once failed** at its last step, with 32 tests at once under the race detector and a load average of about 130. Its message was cut off.
  It needs 16 s of CPU time and its fixture allows two minutes, so that limit is the likely cause. CI runs four tests of a package at once. Nothing was changed.
- **A test of `internal/node` once failed** while M3263 was being fixed, and its name was cut off. The fix was narrowed afterwards. Five runs of the package at b1a05261 passed, which does not clear it.

## The recorded check at b1a05261

**Thirteen of 16 seeds passed, and three failed. No report was of a wrong answer or of lost data.** Each failure is a change of members that outlasted the check's 90 s, as in [the check before](last-recorded-check.md).

Someone who wrote none of the fixes played the fresh seeds 20001 to 20016 with `check/run.py` and its defaults, on an unchanged build. Eight ran at a time on 32 cores, each pinned to four of its own. None was played again. None was stopped before its end.
The cores were not wholly theirs. The simulator ran at idle priority beside the first eight for nine minutes, and took about 15 cores early on. The kernel shares time between groups of processes first, so that priority did not make it free.
Some Go tests and bug reproductions ran then too, and other work beside the second eight. The table counts all reports, not only the eight that a run prints. The load average is the machine's, over the five minutes before the seed ended.

| Seed | Result | Reports | Faults | Time | Load average |
|---|---|---|---|---|---|
| 20001 | Passed |  | 59 | 877 s | 187 |
| 20002 | Passed |  | 64 | 787 s | 201 |
| 20003 | Passed |  | 62 | 858 s | 190 |
| 20004 | Passed |  | 59 | 845 s | 189 |
| 20005 | Failed | `incomplete` 3, `work_goes_on` 23 | 49 | 556 s | 337 |
| 20006 | Passed |  | 60 | 828 s | 193 |
| 20007 | Passed |  | 62 | 782 s | 202 |
| 20008 | Failed | `incomplete` 1, `nothing_starves` 1, `work_goes_on` 43 | 46 | 690 s | 238 |
| 20009 | Passed |  | 62 | 613 s | 203 |
| 20010 | Passed |  | 60 | 862 s | 122 |
| 20011 | Passed |  | 65 | 752 s | 139 |
| 20012 | Passed |  | 62 | 870 s | 98 |
| 20013 | Passed |  | 66 | 856 s | 264 |
| 20014 | Failed | `incomplete` 2, `work_goes_on` 54 | 44 | 592 s | 255 |
| 20015 | Passed |  | 60 | 892 s | 114 |
| 20016 | Passed |  | 61 | 931 s | 134 |

The runs that ended had 941 faults, 65,367 calls and 4,558 outputs that were compared with DuckDB.

### The failures

| Seed | Change | What took the time |
|---|---|---|
| 20005 | Retire a site | Seven calls of `braid drain` had no answer within the check's 10 s, and the eighth passed at 80 s. The removal was refused for a failed load, and the forgo ended at 102 s. Four of the faults struck the heir's disks |
| 20008 | Replace a voter | Nineteen calls in a row, over 196 s, did not end within 10 s, and only one printed an obstacle. The last 90 s had no fault, hence `nothing_starves`. The removal then succeeded at its first try |
| 20008 | Retire a site, later | The drain took 59 s. Three removals met undelivered notices of loads, and the operator undid the drain |
| 20014 | Retire a site | Nine calls had no answer within 10 s. The removal then met an undelivered notice, and the operator undid the drain. Two faults struck the heir's disks |

All clients share the operator's deadline. In 20005 and 20014 the first gave up 90 s after the change began, and in 20008 about 90 s after the rounds of faults ended. That accounts for the other reports of `work_goes_on`.
Jobs had not stalled: 47 to 67 waits succeeded in those 90 s. A run in which a client gave up skips its later steps, hence `incomplete`.
**So these three did not test the power cut, the loss of a site or the final reading of all data**, and their finding of no loss covers only the storm.

- **The slow step is one call of `braid drain`.** In 20005 and 20014, the audit log shows 15 of the 16 killed calls still waiting for the ledger when the check ended them. Each new call starts its questions to the ledger again.
  In 20008, the node gave up its lead 36 s into the drain, and a member on it left the ledger at 55 s. The record does not show when the rest was done.
  By reading, a call for a node may wait 8 s for its site's lead and then 10.5 s for copies to be read back, which is more than the check allows it.
- **One seed saturates four cores.** The cores of 20014 were 93 to 99% busy during its drain. Seed 20013 kept its own about as busy while most of the machine was idle. A `braid status` took 1.3 to 1.5 s at the median before the clients gave up.
- **Not traced:** which of the ledger's answers were slow, and whether these drains would end in time with more cores. Overload is likely, and is not proved to be the only cause.

### The simulator

Ten runs of `TestChaos` played 5,106 seeds each, with `-seeds 1900` and `-first` from 5000000 to 5090000 in steps of 10000. **All 51,060 seeds passed**, and each run reached every path that the test demands.
A first start was ended after 30 s, with no result, to put the ten into one process session, where they take less from the other runs.

The small fixes of [M3333](bugs/M3333.md) and [M3334](bugs/M3334.md) came after the commit that this check played.

## The first runs with a record of results

| Commit | Beside | Result |
|---|---|---|
| 6d588102 | Eight developers' tests and a run of all reproductions, at a load average of up to 420 | Stopped by hand after 46 minutes, with about three quarters of the packages played. Two had failed, as below |
| 042847b2 | The same | Only the reproductions: all 604 were as expected |
| 55ace108 | A few other tests | Only the packages with long tests, without the race detector. `TestNoCallFillsANodesMemory` failed again, and so did the staging test |
| ed833901 | The end of that run | A quick test failed after two minutes, for a fault of the new index of files |

- **`TestTheIndexGivesTheVerdictThatAllOfAPartitionsFilesGive`** draws a fresh seed, and failed for 3 of 100. The product was at fault: whether a file counts as a rotated log depends on its folder's last load, which the index could leave out.
  The loader was then asked one question too many, and could have refused a sound file. Such an offer is now compared with every load. The test names the new condition for that, and its seeds and assertions are the same; 1,920 fresh seeds passed.
- **`TestNoCallFillsANodesMemory`** did not know the new call `CopyBy`, and is made to fail then. [It now lists it](changed-tests/staging-links.md).
- **`TestAStagingTableIsMadeAtTheHomesOfItsInput`** failed in 4 of 60 runs, whenever a link was measured at twice its rate. [Its links are now slower](changed-tests/staging-links.md).
- **`TestAStatementOfVeryManyPartitionsIsOneSmallWrite`** reached its fixture's limit of two minutes under the race detector, at a load average of about 280, which the extra run of the reproductions had caused.
  Without the detector it takes 3.9 s of CPU time, and took 4.0 at c29452b6, so nothing has slowed it. The limit is unchanged, and so this test can fail again on such a machine.
- `TestBraidChoosesKeysAndJoinsTheirFamilies` once waited in vain for the doctor to propose a copy, before 573d0a5a. Copies were then proposed only on links of under 2.1 MB/s, and the test's links of 2 MB/s measure 1.1 to 3.8. The threshold is now 8 MB/s. That cause is inferred, and was not reproduced.
- `TestCopiesGiveEachRowOnceAsTheirTableChanges` hung for half an hour of commits, since its third load of one day kept that day open under the new rule for streams. [That load is now another site's](changed-tests/reading-copies.md).

## The runs that brought in the sites' logs

| Commit | Beside | Result |
|---|---|---|
| f6f44fea | Eight developers' tests, at a load average of up to 270 | The quick tests and the simulator passed. It was stopped by hand after 16 minutes, since the code had moved on |
| fe50e6ba | A few other tests, at 60 to 160 | Every package without the race detector, and all reproductions. Its failures are below |
| 43280923 | The end of that run | Eight packages under the race detector. No race, and one failure of a bug that had been mended meanwhile |

| Failed | Cause | What was done |
|---|---|---|
| C5, M2845 | The doctor passed before a new node had its vote in its site's log, and such a node would not go on alone | Mended |
| `TestAMoveThatTheHeirHasGivenUpIsBegunAgain`; `TestSlicesAreEvictedFromAFullDisk`, in the later run | A log's founder would not go on alone if its partner died before the first election | Mended |
| M2202, M3190 | The new design had brought back two short answers | Mended |
| `TestAJobThatWasPinnedBeforeASiteCouldTell...` | Its set-up raced the site's publishing | [The test was changed](changed-tests/cuts.md) |
| M2277, `TestWorkForAForgottenPinDoesNotCount` | A site's log now saves a load that a restore used to lose | Both now lose the log too |
| `TestNoCommandShowsAMarkedValueOutside` | No slice is made on loopback any more | [Its links are now slow](changed-tests/work-ahead.md) |
| `TestOneSeed` of `lab/chaos` | It hung, since three sites may now all confirm one file. Tracing that showed **a wrong answer,** in which a seal hid such a file ([M3652](bugs/M3652.md)) | Mended, and [the client applies the remedy](changed-tests/loads-in-the-sites-log.md) |
| M931 | Its seed's world shifted with the scheduler, and now needs 297 s of the simulator's 240 | [It is a limit](bugs/M931.md), and is expected to show. Nobody else has checked that |
| G2 | Dropping a table of 131,073 partitions outlasted the ledger's deadline. Alone it takes 7.2 s, and took 6.6 before | **Not mended.** It can fail again on crowded cores |

M2563 broke once in a developer's run, when a `SELECT 1` had files at three sites. **Its cause is not known.**

The whole of CI then began at 56a801f6, and failed after two minutes in `TestAFollowerCountsEachRowOnce...`. A follower released its folder's lock only by closing it, so a child that another test had just forked held it a moment longer.
That is from reading, and was not reproduced. The follower now unlocks first.

At 9978eb9e `TestACopySurvivesFaults` failed: half of a copy was not made again within five minutes. The test ran a job about every second while it waited, and copying now yields to jobs until they pause for 2 s, or for an hour.
That is from the log and the code. The test's tries now pause. **The product is as it was,** so a cluster that is never idle and gets no loads waits up to an hour for a lost copy.

In the same run M2205 showed [its short answer](bugs/M2205.md) again. It is now listed as open, and as a race.
M2268 broke there too. Its replacement had sent its commit before the script could pause it, so it rightly came first, and the script's next load offered a replaced file again. That load now has its own folder.
The assertion is the same, but a run in that order proves less. Nobody else has checked the change.

## The runs that brought in Python functions and bad lines

CI had refused 2bac064f, since `TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated` passed its two minutes under the race detector. Each change rewrote a loader's whole debt, which is [now stored in pages](ingest-at-its-limits.md).

| Commit | Beside | Result |
|---|---|---|
| 8177f54b | Eight developers' work | Stopped after 32 minutes, since the code had moved on. Two tests of `cmd/braid` failed, in which a load went on without a bad partition and forgot that debt. 2103469b had mended that meanwhile |
| bbcd6652 | The same | The reproductions alone, stopped after about 570. M2233 showed again, since a prepared Flight write lost its warning. Mended in c97cd98b |
| c97cd98b | Light work on two cores | **The whole of CI passed,** in 60 minutes, with 706 tests |

## The runs that brought in disk format 16

| Commit | Beside | Result |
|---|---|---|
| 60538c42 | Eight developers' work; it had 18 cores, at a low priority | Stopped by hand after 30 minutes, since the code had moved on. The quick tests, the simulator and the judge's tests passed. One slow test failed |
| f2063427 | The same | Not CI, but the slow tests without the race detector, and the reproductions. All 777 of those were as expected. Four Go tests failed, and the dbt adapter's were stopped before their end |
| 85fe577f | Nothing | The quick tests failed after a minute |
| e432f1f4 | A few single tests | **Failed,** in 64 minutes. Of the suite's 898 tests, 897 passed. No product code has changed since |

| Failed | Cause | What was done |
|---|---|---|
| `TestANodesKeyCannotLoadAsAnotherSite`, in the first two | A log could not begin its new epoch | [Mended](failures.md) |
| `TestTutorials` | An example's `prepare.py` hung for 14 minutes. That its threads had too few cores is an inference | It now uses one thread |
| `TestADrainMovesOrGivesUpOnlyItsOwnSitesRows` | It expected what [M6006](bugs/M6006.md)'s fix had changed | [The test was changed](changed-tests/tables-16.md) |
| `TestALogWaitsForMostVotersUntilTheyAreLostForGood`, once in ten | Since [M7002](bugs/M7002.md), a survivor that proves whole goes on, and the test's survivor sometimes could | [The test now deletes that proof](changed-tests/logs-16.md) |
| `TestEachLineCountsOnceInAWorldOfRotationsAndFaults`, at 85fe577f | It demands that its seeds reach every step, and the eight that it played under `-short` never stopped the follower | It plays all 24 there too |
| `TestSlicesAreEvictedFromAFullDisk`, at e432f1f4 | [M7006](bugs/M7006.md), a bug of the product | **Not mended.** It has a reproduction, and [the test now avoids it](changed-tests/logs-16.md). That test then passed three times under the race detector; the rest of its package was not played again |

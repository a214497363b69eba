# What became of the review of 571efa79

A review of that commit listed wrong answers that the README lacked (N), other bugs (R), and limits that stood in for a fix (L). These ids are the review's own: its L1 is not this folder's L1.
A model went through them at `25b5e12e` and `4d7b67f7`. R1 to R4, R14, R25, R49, R50, L10, L14 to L17 and L20 are left to the entries of their fixes.

**N1 to N6 and most of the R bugs are fixed, and most of the limits are not.** M2350 to M2372 came of this: 19 open bugs and 4 limits. What could not be reproduced has no entry, and nor has a loosened test, which shows a user nothing.

"Played" means that the case ran on real processes, with a mock for any store. "Read" means that only the journal, the documents or the code were read. The Go tests that are named were not run for this.
A script is the one in [check/bugs](../../check/bugs) that has the entry's id.

| Id | Case | State | Journal | Test | How it was checked |
|---|---|---|---|---|---|
| N1 | An emptied spool's next load releases jobs | Fixed | [M1000](M1000.md) | The script | Played |
| N2 | A failed `--append` file is overwritten | Fixed | [M1001](M1001.md) | The script | Played |
| N3 | A second machine's older file owes nothing | Fixed | [M1002](M1002.md) | The script | Played |
| N4 | An attached day loses one file and gains another | Fixed | [M1040](M1040.md) | `TestAMarkedDayDoesNotLoseRowsUnseen` | Played |
| N5 | An attached file is cut in place | Fixed | [M1041](M1041.md) | `TestAMarkedDayDoesNotLoseRowsUnseen` | Played |
| N6 | `crash > f; cat f` finishes | Fixed | [M1080](M1080.md) | The script | Played |
| R5 | `IS NULL` on attached Parquet | Fixed | [M1101](M1101.md) | `TestDuckDBGivesAnswersThatAreKnownWithoutIt` | Played |
| R6 | INT96 statistics | Fixed | [M1101](M1101.md) | `TestDuckDBGivesAnswersThatAreKnownWithoutIt` | Read |
| R7 | Nanoseconds and the wrong midnight | Fixed | [M1120](M1120.md) | `TestNanosecondTimesAreNotComparedByTheWrongMidnight` | Played |
| R8 | An empty object makes later values text | Fixed | [M1121](M1121.md) | `TestEveryOrderOfLoadsGivesTheSameTypesAndRows` | Played |
| R9 | So does a NULL partition | Fixed | [M1121](M1121.md) | `TestEveryOrderOfLoadsGivesTheSameTypesAndRows` | Played |
| R10 | A UNION sorted by an expression | Fixed | [M932](M932.md) | `TestASetOperationIsSortedByTheItemThatAnExpressionRepeats` | Played |
| R11 | Times in UTC lose their zone | Fixed | [M1124](M1124.md) | `TestATimeThatIsKnownToBeInUTCKeepsItsZone` | Played for text |
| R12 | Spark's old calendar | Fixed, by a refusal | [M1123](M1123.md) | `TestAFileInTheOldCalendarIsRefusedIfAValueWouldShift` | Played |
| R13 | `dbt.datediff` by week | Fixed | [M1081](M1081.md) | `TestDbtsPortableMacrosMeanWhatDbtSays` | Played |
| R15 | Two correlated `unnest`s | Fixed | [M1101](M1101.md) | `TestDuckDBGivesAnswersThatAreKnownWithoutIt` | Played |
| R16 | Havana's old zone data | Fixed | [M1101](M1101.md) | `TestDuckDBGivesAnswersThatAreKnownWithoutIt` | Played |
| R17 | Iceberg metadata is passed over | Fixed, by a refusal | [M1127](M1127.md) | `TestNoIcebergMetadataThatMayBeTheNewestIsPassedOver` | Played |
| R18 | Intervals and periods as bare numbers | Fixed, by a refusal | [M1126](M1126.md) | `TestANumberWhoseUnitIsOnlyInANoteIsRefused` | Played for intervals |
| R19 | Old lists lose their structs | Fixed, by a refusal | [M1126](M1126.md) | `TestAListThatWouldLoseItsStructsIsRefused` | Read |
| R19 | Spark's doubled backslashes | **Open** | [M2364](M2364.md) | The script | Played |
| R19 | A `GEOMETRY` downloads as a `BLOB` | Not reproduced: DuckDB reads a `GEOMETRY` from a downloaded file and folder | None | None | Played |
| R20 | Floats differ between processors | **Not mended, and not reproduced,** since it takes two kinds of processor | None | None | Read |
| R21 | Values leave their site | **Open** by default, and fixed under a residency rule | [M2366](M2366.md) | The script, `TestRestrictedBoundsAreOnlyInTheListsOfTheRegion` | Played without a rule |
| R22 | Prometheus's token reads outputs | Fixed, by the role `monitor` | None | `TestNoProcedureOrPageShowsAnythingOfARevokedTable`, `serve/service/access_test.go` | Played |
| R23 | An error shows a value at another site | **Open** by default, and fixed under a residency rule | [M2366](M2366.md) | The script, `TestAnErrorThatMayQuoteARestrictedRowStaysOnItsNode` | Played without a rule |
| R24 | `endpoint_url` is ignored | Fixed | [stores](../stores.md) | `TestAUsersEndpointMayBeInAWSsConfiguration` | Read |
| R26 | A running total is stuck | Fixed | [M1020](M1020.md) | `own_output.txtar` | Played |
| R27 | One failed GET discards a listing | Fixed | [M1380](M1380.md) | `TestAFailedRequestCostsOnlyItsOwnFile` | Played |
| R28 | The store refuses one node | **Open** for the lead, and fixed for others | [M2369](M2369.md), [M1380](M1380.md) | The script, `TestALotThatANodeIsRefusedGoesToAnother` | Played |
| R29 | An archived object | Fixed | [M1381](M1381.md) | `TestAnArchivedObjectHoldsOnlyTheJobsThatMayReadIt` | Played |
| R30 | An INT96 out of range | Fixed | [M1125](M1125.md) | `TestWhatAnAttachedFileSaysOfItsValuesIsHeeded` | Played for a load |
| R31 | The default memory | Fixed | [M1390](M1390.md) | `TestDefaultsFitTheMemoryLimit` | Read |
| R32 | 7,264 released jobs stand still | Fixed, though the last code was not run to a backlog's end | [many-jobs](../many-jobs.md) | `TestABacklogIsPlannedAFewAtATimeInItsOrder` | Read |
| R33 | A table of 182,000 loads | Catching up is fixed. **A node and a voter still take 1.1 GB,** which no short script can show | [many-loads](../many-loads.md) | `BenchmarkMicroBatches` | Read |
| R34 | A drain moves one load a second | Fixed: 34 a second | [drain-batches](../drain-batches.md) | `TestManyMovesShareAWriteAndEveryVersionHasEachRowOnce` | Read |
| R35 | A placement at 64 sites holds the lock | Fixed | [many-sites](../many-sites.md) | `BenchmarkManySites`, and the simulator | Read |
| R36 | No BBR under the shipped unit | Fixed | [M1391](M1391.md) | `TestALinkWithoutBBRCarriesAndSaysSo` | Read |
| R37 | A folder marker fails jobs | Fixed | [M1382](M1382.md) | `TestEmptyFolderMarkersArePassedOver` | Played |
| R38 | A nested number gains a fraction, or a time nanoseconds | Fixed | [M2020](M2020.md), [M1120](M1120.md) | `TestATypeWidensInEveryOrderWhereNoStoredValueChanges` | Played for loads |
| R39 | An inherited warning never ends | Fixed | [M1021](M1021.md) | `TestAWarningOfAMissingDayEndsOnlyWhenTheOutputGetsThatDay` | Played |
| R40 | Stale outputs and failed jobs go unreported | Fixed | [stale-outputs](../stale-outputs.md) | `TestMonitoring` | Played for stale outputs |
| R41 | A PUT lands and is answered 500 | Fixed | [M1062](M1062.md) | Those of M1061 | Played, once the mock kept objects' metadata |
| R42 | A collated GROUP BY runs out of memory | Fixed for a plain key. **Other uses still take one reducer,** which no short script can exhaust | [merged-shapes](../merged-shapes.md) | `TestCollatedKeysAreSplit` | Read |
| R43 | The dashboard's twelve faults | Fixed | [M2050](M2050.md), [seeing-the-night](../seeing-the-night.md) | `TestThePageAnswersAnOperatorsQuestions`, `TestThePageTellsOfTroubleAtItsOwnSite` | Read |
| R44 | A new site runs no programs | **Open** | [M2372](M2372.md) | The script | Played |
| R45 | Three of dbt's macros fail | Fixed | [M1081](M1081.md) | `TestDbtsPortableMacrosMeanWhatDbtSays` | Played |
| R46 | `dock=NULL` is refused | Fixed | [M2021](M2021.md) | `TestFilesAreReadUnderTheNamesThatTheirWritersGive` | Played |
| R47 | Parquet without an extension, and JSON end to end | Fixed | [ordinary-files](../ordinary-files.md) | `TestFilesAreReadUnderTheNamesThatTheirWritersGive` | Played |
| R48 | Stores without conditional writes, and directory buckets | **Open** | [M2370](M2370.md) | The script | Played |
| R51 | Published figures mislead | The meter is fixed, and the old figures are marked | [earlier-figures](../earlier-figures.md) | None | Read |
| R52 | A test panics, and one takes 10 GB | The panic is fixed. **The large test still has 200 jobs;** its memory was not measured again | [test-tiers](../test-tiers.md) | `TestABurstQueues` | Read |
| L1 | Rows of which there is no sign | **A limit** | [M2350](M2350.md) | The script | Played for a half-loaded day |
| L2 | A loader reaches no node, or is killed first | **A limit,** by the same argument | [M620](M620.md) | `bug_M620_test.go` | Read |
| L2 | A load has an unknown flag | **Open** | [M2351](M2351.md) | The script | Played |
| L3 | A dark site's first load | **Open** | [M2352](M2352.md) | The script | Played |
| L4 | A failure's notice is lost with three disks, or is late | **Not mended, and not reproduced.** The limit M620 has the late notice of one machine | [M620](M620.md), [owed-loads](../owed-loads.md) | None of its own | Read |
| L5 | A file leaves an unmarked partition | Fixed | [attached-rows](../attached-rows.md) | `TestNoRowThatWasListedLeavesWithoutAWait` | Read |
| L5 | A writer's pause counts as its end | **A limit** | [M2350](M2350.md) | The script | Read |
| L6 | A lone date is taken for a typo | **Open** | [M2354](M2354.md) | The script | Played |
| L6 | A month to date skips a day that is not over | **Not mended, and not reproduced,** since it takes three nights of loads. The job has a warning | None | None | Read |
| L7 | Skipped or dropped dates only warn | **Open** | [M2353](M2353.md) | The script | Played for a skipped day |
| L8 | A range names no seal | **Open** | [M2355](M2355.md) | The script | Played |
| L9 | A copy counts twice | **Open** | [M2356](M2356.md) | The script | Played |
| L11 | A CSV file is cut in its last value | **Open** | [M2357](M2357.md) | The script | Played |
| L12 | Rot before the first read | **A limit** | [M2358](M2358.md) | The script | Played |
| L13 | A cut Delta commit | **A limit** | [M2359](M2359.md) | The script | Played |
| L18 | No clock has a majority | **A limit** | [M2360](M2360.md) | The script | Played for `now()` |
| L19 | dbt has no transactions | **Open** | [M2361](M2361.md) | The script | Played, but not two runs at once |
| L21 | A cast to `numeric` rounds | **Open** | [W7](W7.md) | The script | Read |
| L21 | An untyped seed rounds | **Open** | [M2362](M2362.md) | The script | Played |
| L22 | Another language starts a command | Fixed through a shell, and **open** without one | [M1201](M1201.md), [M2363](M2363.md) | `TestAShellThatAnotherLanguageStartsIsChecked`, the script | Played |
| L23 | An expired certificate is renewed | **Open** | [M2367](M2367.md) | The script | Played |
| L24 | A lead's panic that no job causes | **Not mended, and not reproduced,** since no such panic is known | [M234](M234.md) | None | Read |
| L25 | Ports drop jumbo frames | **Not mended, and not reproduced.** No script was tried; it takes a network namespace for each node | [M627](M627.md) | None | Read |
| L26 | An attached log keeps changing | **Open** | [M2365](M2365.md) | The script | Played |
| L27 | A drain needs a direct link | **Open** | [M2371](M2371.md) | The script | Played |
| L28 | An endless recursion runs until its limit | No bug: DuckDB 2.0.1 had answered none of the three forms when it was stopped after 4 s | [M3](M3.md) | None | Played in DuckDB only |
| L29 | A bad constant | **Open** | [M2368](M2368.md) | The script | Played |
| L30 | M680's test was loosened | Fixed by a rule that no longer tells the four cases apart | [M680](M680.md), [changed-tests/provisional-pins](../changed-tests/provisional-pins.md) | `TestAJobDropsAProvisionalPinWholeForADelayedNotice` | Read |
| L31 | Tests of what releases jobs were loosened | The rule for names is gone. **Nothing was found that restores the check's case of equal bytes** | [debts](../debts.md), [changed-tests/fourth-flate](../changed-tests/fourth-flate.md) | `ledger/debt_test.go` | Read |
| L32 | A site of two nodes with a full disk may refuse loads | **Unchanged.** The rows would lie on one disk | [M102](M102.md) | `test_a_full_disk_refuses_a_load_only_at_a_site_of_two_nodes` | Read |
| L33 | B13's test excuses seeds | **Unchanged.** Jobs that wrongly do not fit are open bugs | [M410](M410.md), [M2110](M2110.md) | `TestJobsThatEachFitAloneAllFinish` | Read |
| L34 | Four tests were narrowed | **Nothing was found that restores them** | [changed-tests/second-ledger3](../changed-tests/second-ledger3.md), [changed-tests/ledger2](../changed-tests/ledger2.md), [changed-tests/second-sick](../changed-tests/second-sick.md), [changed-tests/second-files4](../changed-tests/second-files4.md) | None | The journal was searched |
| L35 | Two limits of time were loosened | **The 15 minutes are unchanged.** M318's was not checked | [changed-tests/second-reader4](../changed-tests/second-reader4.md), [changed-tests/third-fsql](../changed-tests/third-fsql.md) | `ledger/drop_test.go` | Read |
| L36 | Three tests were loosened | **The limit of 1.2 and an excuse for `alias()` remain.** The simulator's paths were not counted | [changed-tests](../changed-tests.md) | `place/priced_test.go`, `plan/mutated_test.go` | Read |

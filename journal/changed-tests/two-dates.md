# Tests changed with the rule for two dates and for patterns of a time

See [the rule](../two-dates.md). All are in `internal/decide/await` unless a path is given. The stories of tables with one date are unchanged; they now go through `Dates.Judge`, as the driver does.

| Test that went or changed | Why | Its twin |
|---|---|---|
| `TestADateThatLooksAheadDoesNotHideALateNight`, `...ASkippedNight`, `TestNightsThatShareTheirDatesDoNotHideASkippedOne`, `TestWhenTheNightsWereLoadedDoesNotHideASkippedOne`, `TestANightThatFallsShort...`, `TestBugM547` | They called `Nightly` and `LateBeside`, which are deleted | `TestAnotherDateNeverHidesAMissingNight`: 3 layouts, 9 reaches, 5 schedules and 4 states. Declared, it demands the exact night; undeclared, a wait just when a night is missing |
| `TestASecondDateThatLooksAheadIsNotTakenForTheNights` | The same. Its small site now waits until the date is declared | `TestANightIsAwaitedInANewOrSparseTable`, `TestTheOtherDateCountsOnlyWhereAFilterBoundsIt` |
| `TestASoundTableWithTwoDatesWaitsByNeither`, `TestNoSiteOwesAnotherSitesCohorts`, `TestOfTwoDatesTheOneThatComesWithTheNightsIsAwaited`, `TestBugM594`, and the cohorts and deliveries of the first row's tests | These sound tables now wait, on purpose | `TestASiteOwesBothDatesUntilOneIsDeclared` demands the wait, and none after the declaration. A site that skips nights of the declared date (weekends, or one that it caught up with) must seal them, as in a table with one date; those two stories went |
| `TestANightWhoseRowsHaveExpiredIsNotTakenForSkipped` | It is told what has expired, and no longer infers it | The same name, now with the exact list, declared and not |
| `TestAFilterNamesIcebergsDaysByAnyPatternOfTheTime`, `...DayByOneSecondInAnySpelling`, `...DayByAFractionOfASecond`, `...HourOrMonthByOneMinuteInAnySpelling`, `TestACostlyConditionOnIcebergsTimeIsScannedOnlyWhereItMatters`, `TestADayThatIsTooCostlyToScanIsAwaited`, `TestAConditionOnIcebergsTimeMayReadSeveralListsOfConstants`, `TestBugM404` | A pattern now names today and tomorrow too | `TestAPatternOfIcebergsTimeNamesEveryDayThatTheRestOfTheFilterPasses` has each filter without a bound, and with one, where it demands the old outcome. `TestAConditionThatHoldsOnFarOffDaysAsksForWhatHasCome` and `TestAPatternNamesIcebergsHoursAndMonthsToo` have the rest. Two filters that hold only by chance of the probe went: `hash(ts) % 100000` and a single minute of `ts::TIME` |
| `TestAFilterNamesIcebergsDaysAsTextOrAsANumber` | Two of its filters are such patterns | They have an upper bound, and the same outcome |
| `TestACostlyConditionOnAThousandDaysIsPlannedInFiveSeconds` | | It now has the far-off days too, with the same limit |
| `check/bugs/J1_random_late_sites.py` | A world with two dates must declare one | It declares the first; its checks, seeds and limits are unchanged |

## An independent reader's verdict (a model's)

The 16 tests that left the package are all listed above, and the stories of tables with one date are unchanged. I read the twins, and did not compare each old filter with its new one. They demand exact lists, both of a late table and of a sound one.
They had one gap: no table with hours had a partition whose two dates are equal. That hid [M1222](../bugs/M1222.md), which now has a test.

## A second independent reader's verdict (a model's)

The fixes of M1220 and M1222 removed no line of any test. `check/bugs/M265_*.py` is missing from the list above. It keeps its demand, and adds M404's filter, a bounded pattern that must run, and the advice.
M1221's four patterns in `jobs.txtar` name the same verb and scheme, with the same exit code.

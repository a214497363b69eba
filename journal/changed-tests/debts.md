# Tests that changed with the rule for failed loads

The rule is in [debts](../debts.md). A twin is the case that leaves the same records, and must not be released.

## Tests that expect a wait where they expected a release

Each asserts the wait, and then runs `braid forgo` or the payment that the rule accepts. The answers that they check are unchanged.

| Test | What no longer pays | Twin |
|---|---|---|
| `owed_test.go`: a truncated file; `mistakes_test.go`: failures that a repeat must clear (M260) | deleting the bad file | M1000 |
| `owed_test.go`: the good file beside a rewritten one, the good file beside its namesake, a namesake that draws on the same few rows; M914 | mending a file under `--append` | M1001 |
| `mistakes_test.go`: a failed load beside other rows of its date | a namesake in another folder | M884 |
| `mistakes_test.go`: both corrections at the wrong site, a replacement under the wrong day; `TestASiteThatMayOnlyHealOpensNoOtherLoad` | the same bytes at another site or date | equal files that are new rows |
| M870 | a new container without a name; with one it is released | M871 |
| `TestANoticeThatComesAfterItsRepeatOwesOnlyWhatTheTableLacks`, which was `...AfterItsRepeatHasSucceededOwesNothing` (M328) | a success that came before the notice of a search. Its variant with dropped rows went, since the table then lacks the files. | a search that began after the success |

These scripts gained a `braid forgo`, since a file is mended under another path, partition or site, and assert no wait: `files`, `late`, `reload`, `remedies` and `replace` in `cmd/braid/testdata`.

## Tests whose scene changed, and not their outcome

- M625, M800, M802, `TestALoadMakesGoodOnlyTheFilesThatItCouldSee` and the loads of `run/load/site_test.go` name their loader. Where they deleted the bad file they mend it. `bad_file_removed` has the deletion, and is owed.
- The commands of `ledger/announce_test.go` send files, paths and a loader's name in place of hashes of arguments, and no times. `TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated` has 600 commands for 40.
- `TestOnlyARerunWithAllItsPathsSupersedesAKilledLoad`, `TestALoadWhoseRerunCameFirstLeavesNoWarningAndNoSplits`, `TestALoadThatLostARaceForItsFilesDoesNotStopTheSeal` and `TestALoadOfAllButOneOfAKilledLoadsFilesIsNotItsRerun` announce their commands, as the loader does.
  In the last, the files that were loaded are paid one by one, so only the missing file's day is owed.
- `TestARepeatMakesGoodAKilledLoadThatIsStillOpen`: jobs no longer wait for an open load that has been paid, and its own later failure owes nothing more.
- `TestTheLateCopyOfANoticeThatWasMadeGoodOwesNothing` was `TestTheLateNoticesOfACommandThatWasMadeGoodOweNothing`. A later stage may have newer files, so only a copy adds nothing.
- `TestALateNoticeStillOwesWhatNoRepeatHasLoaded` and `TestOnlyItsOwnLoaderMakesGoodAFailureWithOtherBytes` stand for `...WhatNoRepeatHasMadeGood` and `TestOnlyARepeatThatSeesTheSameDiskMakesGoodAFailure`.
- `TestASuccessMakesGoodTheEarlierTriesWhoseNoticesItOvertook` delivers the letters while the repeat runs, since a success is no longer kept and recorded again.
- `TestALoaderOfAnotherReleaseOwesItsPartitionsAndPaysNothing` stands for the two tests of a loader of an earlier release.
- `TestAFingerprintDependsNeitherOnCompressionNorOnHowBytesArrive` leaves out the stamp, which is of the inode.

## Tests that went with their code

| Code | Tests |
|---|---|
| the loaders' clock | `outbox/clock_test.go`, M394's reproduction, `TestALoaderGoesByTheSitesTimeAndNotByOneNodesClock`, `TestALoaderIsRecordedBeforeItWaitsForASilentNodesTime`, `TestALoaderThatWasAnsweredInAHurryRecordsTheSitesTimeBeforeItSearches`, `TestASecondNoticeOfASearchOutlivesTheDeliveryOfTheFirst`, `TestARepeatMakesGoodAFailureThatAClockHadPutInTheFuture`, `TestAClockThatIsAheadDoesNotLetEarlierWorkMakeGoodALaterFailure`, `TestALoadThatANodeWithASlowClockBeganIsNotMadeGoodByAnEarlierCommand` |
| successes that are kept and recorded again | `TestASuccessIsRecordedAgainAfterAnotherNodesOlderLetter`, `TestASuccessIsNotKeptForCommandsThatBeganAfterIt`, `TestASuccessThatWaitsForASlowNodeDoesNotMakeGoodALaterTry` |
| a refusal that pays | `TestARefusalOfLoadedFilesMakesGoodTheEarlierTriesWhoseNoticesItOvertook`, `TestARefusalOfLoadedFilesDoesNotMakeGoodATryThatBeganAfterItsCommand` |
| names, signs and likeness | `ledger/namesake_test.go`, `TestARepeatOnNewScratchSpaceMustFindTheFailedLoadsNames`; `TestWhatASuccessPays` has the rule's own cases |
| borrowed bytes, `Supersedes` | `ledger/borrowed_test.go`, and the case "a rerun had more files" in `driver/pin_test.go` |

M723's reproduction moved into `TestANoticeThatComesAfterItsRepeatOwesOnlyWhatTheTableLacks`. Its repeat really loads the file there, where it had only said so.

## The recorded check

Only clients changed, and no judge. Neither change draws a random number.

- `mishaps.py`: after it has deleted a bad file (`row.csv`, `cut.csv.gz`) and loaded the rest, the client forgoes that day. After debris it still only repeats the load.
- `loaders.py`, `archive.py`: if a copy is refused after an earlier try at it broke off, the client forgoes that partition at that site (`Client.offer_loaded`).

Later, `clients.py` gained `settle_late_searches`. If a job waits for an unsearched path whose load had a broken try and then succeeded, the client follows the status's advice.
It repeats the load for `daily` and for lots of `feed` that stay, so a repeat that fails to pay still stalls a seed there. Elsewhere a repeat could bring dropped or replaced rows back, so it forgoes.
That one change is the tester's own, and nobody independent has read it.

## An independent reader's verdict (a model's)

I compared the list with the diff of the tests in d7eaf50f. I read all of it but the last part of `ledger/announce_test.go` and a few one-line changes, and matched every removed test's name by script.
Each removed test is named above, or was in a file that is. Each change either went with its code, or asserts the new rule's wait and then its remedy. I found none to make stricter.

Two changes do give up a release, as the list says: a search that is recorded after its repeat, and a try that is followed by a refusal. Both err towards waiting.

## A second independent reader's verdict on `settle_late_searches` (a model's)

**As 3fd59ee6 had it, it was too loose, and I made it stricter.** The remedy itself is documented, and no judge had changed. But it could hide a repeat that fails to pay:

| What it did | What it does (`check/searches.py`) |
|---|---|
| It ran the status's own `braid forgo`. That names every partition that the loader owes the job, and most clients share one loader's name, so it ended other clients' debts too. | It forgoes the one partition of that path. |
| It forgave any debt after any broken try, even one that a status had shown before the repeat began, or that the repeat had told of. | Each broken try excuses one path, and each repeat that could know of the debt must have paid for one. |
| It repeated a lasting load without end, so a debt that took several repeats passed. | The same count bounds the repeats. |
| It needed no fault, though the documents allow a late search only of a node that was paused or cut off. | A fault must have been in force between 10 s before the last try but one and the end of the last. |
| It forgave hauls of `cargo`, whose repeat after a cut is just what `mishaps.cut_off` tests. One broken try there excused all later lots. | A haul is settled only by its owner, and by a load. Only tries of the same lot count. |
| It acted on a status that was older than the repeat. | The status must have begun after the repeat ended. |
| Its forgo looked like any other, and so ended what `refused_loads_hold_jobs` demands. | It is counted in the summary as `forgo of a late search`, and no judge takes it for an excuse. |

It could also stall a sound seed. It tried its repeat only once, and if that broke off, no client tried again. It now insists, and forgoes only if the load is refused.
`test_searches.py` replaces its test: all five cases, and nine more ways in which a debt must be left.

**What it still cannot see.** Suppose that a repeat under a fault fails to pay for a search that nobody has yet seen on record. The history is then the same as that of a late search, so one more run or one forgo is allowed.
A forgo remains for rows that a client may drop or replace, and for `days`, `rates`, `aging` and `crates`, whose loads the check never kills on purpose. The loads of `daily` and of lots of `feed` that stay are killed on purpose, and must be paid by a load.
It may also fail a sound seed, which must then be read: an informed repeat may get too early an id, and have its success recorded late.

## A third independent reader's verdict (a model's)

The fixes of M1340 and M1341 added cases to `TestWhatASuccessPays`. Its helper now puts a partition's files into one finding, and the old cases keep their outcomes.
I read `check/searches.py`, and not its callers or its tests. It excuses a debt only after a broken try of the same lot, under a fault, and on a status from after the repeat. I found nothing to make stricter.

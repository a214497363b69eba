# Tests that changed when loads became owed

- `TestALoadThatFailsWhileItsSiteIsDarkIsRecordedOrSaysThatItIsNot` (`internal/node`) accepted that a loader which gave up at a cut-off site left no trace (bug B3).
  `TestALoadThatFailsWhileItsSiteIsCutOffHoldsJobsAndSealsEvenAfterARestart` has the same fault and patience, and demands that this very load holds a job and a seal, after a restart too.
- `TestASiteThatMayOnlyHealOpensNoOtherLoad` (`internal/ledger`) demanded that a refusal at a draining site left the table's version alone (bug A2). It still demands that no load is
  opened or committed, and now also that the files are owed until another site loads them.
- `TestAFullLedgerRefusesOnlyNewWorkAndRecovers` (`internal/node`) ran a job without the rows of a load that the full ledger had refused (bug A1). It now demands that the load is owed, and gives it up first.
- The list of procedures in `internal/serve/service/access_test.go` has lost `SettleLoad`, which no longer exists.
- The reproduction of F22 has moved, unchanged, to `internal/source/origin/s3_pages_test.go`.
- `TestALaterFileThatRepeatsRowsFailsJobsUntilItIsExplained` (`internal/run/attach`) counted rows while two refused loads with new bytes were outstanding (bug B4). It also let a listed day vanish without a word (bug F17). It now gives those up first, and demands the same counts.
- `TestAnInterruptedLoadResumes` (`internal/run/load`) queried a table after a partition of an interrupted load had been removed from its folder (bug F5). It now gives up that one partition first, and demands the same rows.

**Checked by an independent reader** against the differences from 99beb76. Each old test did expect an exception that issue 27 withdraws, and each new one demands as much or more. The two that gained a `forgo` before
a count demand the same counts; that the job would have waited is shown by other tests. The cut-off test no longer has a second, patient loader; `TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin` now covers what one does.

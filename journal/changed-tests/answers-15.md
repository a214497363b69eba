# Tests that changed with the fixes of M2356, M2361, M2900 and M2942

| Test | Change | Its successor |
|---|---|---|
| `TestALoadedFileIsKnownAgain` | A near copy named `scans-2.csv` on the second day was accepted. That was the bug | It must be refused under three names. `TestADailySnapshotNeedsAFlagOnlyOnItsSecondDay` has the sound snapshots |
| `TestALaterFileThatRepeatsRowsFailsJobsUntilItIsExplained` | A copy in the second hour counted. That was the bug | It must be refused, and counts once its originals have other rows |
| The story `secondDayOfASnapshot` | Both tables counted their second day without a flag | One is attached with `--append` beforehand. The other is refused, and counts once it has the flag |
| `M2361_rows_that_a_post_hook_rejects_are_read.py` | Its stand-in for another reader was a hook that read `this`, which must show a hook the new rows under any fix | That hook reads through a view, which has the model's own name. It fails with the old adapter |
| `TestAfterAKill` in the adapter, and two parts of `dbt.txtar` | They checked when a backup is put back. There are no backups, and a killed run has not touched its model | `test_staging.py` and `dbt.txtar` leave a staged table as a kill would, and check the model's rows. `TestAWriteByOthers` checks that others' rows are not lost. W3, M2231, M2422, M2425 and M2426 are unchanged |
| `TestADbtModelFollowsItsJobWhenItsNodeDies` | It counted the jobs of the table `total` | It counts those of the staged table too, and still wants one |
| `M2942_backup_keeps_restricted_files_outside_their_region.py` | One copy was outside the region, and the control was a second backup | Both are outside, and the backup is restored and read. It waits up to 60 s for the deletion, where it waited 15 s for one that was not expected. M4100 has the second backup |
| `TestAWideningByValuesSeesEverySitesUnpublishedLoads`, and a line of `files.txtar` | The refusal of a change to `DOUBLE` quoted another load's exact greatest id, which is the leak of M2900 | The same refusal, with the rounded bound |

## `TestOrdinaryMistakesGiveNoWrongAnswer`

The whole CI run found two cases that M2356's rule had outdated. **No second reader has seen this change.**

- A file that is moved to another day and changed is still refused, with a remedy that the test follows. Only the message differs, since the new rule speaks first.
- A new table of daily snapshots used to load with no flag. The test now demands one refusal on the second day, which names `--append`, and no flag on the third. That is a narrower promise, and the changelog has the step.

## M2744's reproduction

The same CI run found this one outdated too, and **it has had no second reader either.** It demanded that a second country's or weekday's file load with no flag.
It now demands that such names are treated just as any other: one refusal, a load with `--append`, and then a third file with no flag. That is a narrower promise. It also shows that the rule stops partitions that are no dates, such as countries with like price lists.

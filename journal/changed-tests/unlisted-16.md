# Changed tests that no other page names

These changed after a97ca6ca. A reader who changed none of them compared each with its old form. That was by reading, and nothing was run.

## Second reading

| Test | Change | As strict? |
|---|---|---|
| `internal/node/config_test.go`, `voter/format3_test.go` | The newest format is 16, so the refused one is 17. Format 15 joins those that must open | Yes |
| `wantNewEpoch` in `voter/site_cluster_test.go` | It no longer asks for `MayLack`, which is gone | Yes. Every new epoch now owes ([M7405](../bugs/M7405.md)) |
| `flakyKV` and `ledgertest` | They gain a cut, a counter, a node that is down, and a log apart from the ledger | Yes. The older tests get what they had |
| `house_test.go`, `stored_keys.txt` | The package `shell` is given a layer, new keys are listed, and `MayLack` is retired | Yes |
| `check/bugs/reproductions.py`, and nine reproductions in Go | A bug that is to show must fail with its own message | Yes, stricter |
| `check/bugs/shipping.py` | It gains `retire`, which only the scripts of M7100 and M7101 call | Yes. Its other methods are the same |
| `check/suite.py`, `check/results.py` | The suite builds braid itself, and drops flags that could shorten a test. A failure stands until its cause and its fix are written down | Yes, stricter |
| `check/test_streams.py` | `test_a_restore_may_forget_only_what_came_after_its_backup` has become `test_no_job_may_lack_a_lot_that_a_restore_has_forgotten` | Yes, stricter |
| `check/rollbacks.py` | After an upgrade, only a site that refused an earlier release's loader runs `braid forgo`, and not every site | Yes, stricter |
| `late_copies_test.go`, `with_adbc.py`, and the attached stories `secondDayOfManyCountries` and `changedCopies` | They only add cases | Yes |

The other changed files that no page names only gain new tests. No file of tests was deleted.

## Still weaker, or unread

- `TestAFarSiteIsNotOvertakenForEver` allows four writes where it allowed three. It should demand three unless a rival's write is held back on purpose.
- `TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery` should harm one block that is known to be read.
- `TestSlicesAreEvictedFromAFullDisk` should lose the load before its kill, once [M7006](../bugs/M7006.md) is mended.
- `take_advice` in check/debts.py should forgo once for each lost log, and fail on a later wait.

## The last changes, as another reader judged them

This reader wrote none of them, and ran nothing.

| Test | Verdict | What is left |
|---|---|---|
| M7557's script | Stricter. It now stops the loader between making a file and locking it, which is the bug's window | |
| `followed.expect`, in `internal/serve/service` | Stricter than its previous form | It could check that the one extra standby after a lost state is the old loader's |
| `TestHooksThatLeaveTheModelAlone` | **Weaker, since promise 75 was narrowed for [M7650](../bugs/M7650.md).** The failing grant now comes before the hook's delete. The old assertion required a row to be in neither table | Add the old order as a second case, and demand that the row is in exactly one table straight after the failure. The whole promise needs a way to defer or undo the delete |
| `TestADrainMovesOrGivesUpOnlyItsOwnSitesRows` | As strict | |
| `TestALogWaitsForMostVotersUntilTheyAreLostForGood` | As strict | No test plays one wiped voter whose note of its position is kept, beside one that is down and then removed |
| `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` | Stricter, with 24 seeds in place of eight under `-short` | |

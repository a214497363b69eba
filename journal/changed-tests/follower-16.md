# Tests that changed with the new follower

| Test | Change | Why |
|---|---|---|
| `check/bugs/M5813_*.py` | It waits for the later lines with `--allow-partial`, and no longer for a marker | A marker is read by a job, and jobs now wait for the stray file. The script allowed that wait only once the follower had exited. Now a running follower must also have loaded all 300 lines |
| `run/follow/follow_test.go` | Its table is a fake site that also answers the follower's questions | The follower asks the site. The stories and their expected rows are the same |
| The same, `TestALastLineWithoutAnEndWaitsForItsWriter` | A row that grows after it was loaded must hold jobs. It had to end the follower | Ending the follower held no job (M5803) |
| `serve/service/follow_test.go` | Without its state, the follower must load exactly the new lines. It had to be refused | N721 |
| The same | A standby does not count as an open load, and each run goes on until the follower has caught up | A running follower always has one |
| `run/load/rejects_test.go` | The follower is given its site | A new field of its configuration |
| `serve/service/access_test.go`, `serve/budget/every_call_test.go` | They list the two new calls | |

## M7557's script

After the fix it waited for the file's final name, which is there only from the lock to the load's end. It missed that moment twice. It now also accepts the draft's name, and so stops the loader at the same step as before the fix: the file is made, and not yet locked. It still shows the bug on a97ca6ca.

## Second reading

A reader who changed none of these tests compared each with its old form. That was by reading, and nothing was run.

| Test | As strict? | Remarks |
|---|---|---|
| M5813's script | Yes | Its verdict always allowed a wait, as its control does. A running follower must still load the 300 lines, and `TestAFollowerOwesWhatItCannotLoadAndGoesOn` demands that the wait ends |
| `run/follow/follow_test.go` | Yes | No test was deleted, and the seeds and the expected rows are the same. The fake site skips equal bytes at another path only under `SkipLoaded`, as a real one does |
| `TestALastLineWithoutAnEndWaitsForItsWriter` | Yes | To hold jobs protects more than to exit did |
| The follower without its state | Yes, stricter | It must reach exactly 305 rows |
| The standby in `followed.expect` | **Not quite** | It allowed no open load, and now allows any number of standbys. One that a crashed follower left behind would pass, and would hold jobs a minute later. Only `TestADeadFollowerHoldsJobsUntilItHasCaughtUpOrIsRetired` counts them, and it ends each standby before the restart. Allow at most one in `expect` |
| `rejects_test.go`, and the two lists of calls | Yes | They only gain a field and two names |

`followed.expect` now allows only one standby, and one more for each state that the test has deleted.

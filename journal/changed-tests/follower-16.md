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

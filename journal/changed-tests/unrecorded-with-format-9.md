# Changes that came with disk format 9, and that their authors did not record

A second reader (a model) compared the tests with those of 0e9a68e2, and the testers' scripts with their originals. These verdicts are from reading.

| Test | The change | Verdict |
|---|---|---|
| `TestEveryOpenBugIsAKnownIssueWithAReproduction` | It looks for open bugs in the README, where their list now is | As strict |
| The layers in `internal/house`, and `TestDefinitions` | They gain the package `look` and the script `circles` | Additions |
| `check/bugs/seeds.py` | Running dbt became a function of its own | It has the same assertions |
| `check/bugs/run`, `plain.py` | Scripts get a store on loopback, and more of the errors of a command that ran out of time | As strict |
| `test_only_the_killed_runs_own_rows_are_undone`, of the dbt adapter | It hides the backup by a rename and not a copy, so that keeps its age. The two models that others have written to must now fail with that reason | As strict. It demands the same rows of all five models, so the refusal loses none. It does not follow the refusal's remedy |
| V10 | It catches only DuckDB's errors | Stricter |
| Q4, W3, W6, and the imports of most scripts | The linter's style | The same |

## A hang in the reproductions

The tester's Z14 hung when it was played again. `strace` had been told to end while a thread of the node was in vfork. It waited for that thread, which waited for its child, which `strace` held.
H10, M41, Z2, Z4, Z14 and Z19 ended `strace` in the same way. They now call `detach`, which kills it after 5 s, as `check/ailments.py` already did. Killing it freed the script that hung.

## New tests that still depend on time

They were searched for sleeps and limits, and most of those that start nodes were read. None of these was seen to fail.

- `TestAMemberWhoseProcessIsPausedIsSilentAndThenStartedAgain` must see a state that lasts about 5 s. It looks every 50 ms.
- P3 must pause a loader before that has converted three million rows.

## The check of the reader's own repairs

Another second reader (a model), which wrote none of them, checked the repairs here and in the other accounts: 93d40d6d, a217a83c and ead01eed. It only read them, and ran nothing. No repair made a test weaker.

| Repair | Verdict |
|---|---|
| `answer_or_wait`, `rows_unless_waiting` and M930 demand that a wait lasts | Stricter |
| Q3 and T5 have 60 s for the step that they judge | Stricter. These are the testers' limits |
| Y19 follows the refusal's remedy | Stricter. It demands all three rows. Unlike the tester's original, it lets the first night be refused too |
| T1, Z8 and Z19 wait for the node's mark | The verdicts are the same, and a mark that never comes breaks the script. They no longer imply that it comes within 2 s, which is not what they judge |
| `detach` | As strict. It changes only how a fault ends |
| `released_from`, in the recorded check | Stricter. It counts only some of the calls that it counted before |
| `TestATableOfManyLoadsCanBeDropped` bounds CPU time | Stricter. The bound on requests stays |
| T3 has 40 s again | Stricter than before the repair, but see below |

**T3 is still looser about time than the tester's original.** That stopped site c 40 s after the pause, and demanded an answer within 45 s more.
Now the 40 s are met as soon as the paused process has gone. Its successor then has 180 s to vote, and the query another 180 s. A member that is never ended still fails the script, but a slow successor would pass.

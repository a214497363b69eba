# Tests that changed with the rule for exit statuses

The [rule](../exit-statuses.md) was replaced on purpose: a failure that a script tests used to be allowed, and now needs `unchecked`.
Before any test was edited, all 401 commands of the old tests were run under both versions. None that had failed ended well, and none changed its output.
The tests are in `internal/kernel/confine`, unless a path is given. The twins are in `statuses_linux_test.go`. They keep each kind of failing shape, though not every spelling.

| Old test | Why it changed | Its twin |
|---|---|---|
| `TestFailureInAnyPipelineFailsTheCommand` | Moved, with more shapes | the same name |
| `TestFailureInAScriptsPipelineFailsTheCommand`, `TestALastPipelineIsJudgedBehindFlockAndBesideATrap`, `TestAPipelineThatEndsAFunctionOrScriptFailsUnlessItsCallerTestsIt`, `TestACallOrWaitThatIsTestedIndirectlyDoesNotFail` | A tested call fails too | `TestFailureInAScriptFailsTheCommandHoweverThatIsCalled`, `TestAFailureThatIsMeantNeedsUnchecked` |
| `TestAShellBehindALauncherIsJudged`, `TestPipelinesThatAreMadeAtRunTimeAreJudged`, `TestFlockLeavesItsProgramsOptionsAlone` | Merged | `TestAShellIsCheckedWhereverItsTextComesFrom` |
| `TestABackgroundFailureIsSeenThoughTheScriptKeepsProcessIDs`, `TestACoprocessThatFailsIsSeen`, `TestASoundScriptThatKeepsProcessIDsFinishes` | A helper that is killed or left running needs `unchecked` | `TestFailureInTheBackgroundFailsTheCommand`, `TestAFailureThatIsMeantNeedsUnchecked`, `TestAHelperIsLeftRunningOnlyUnderUnchecked` |
| `TestFindingNothingIsNoFailure` | A subshell that ends in a no needs `\|\| true` | `TestAnsweringNoOrBeingCutShortIsNoFailure` |
| `TestShellKeepsItsMeaningAroundPipelines`, `TestJudgedScriptsKeepTheirMeaning`, `TestScriptsThatAreMadeAtRunTimeKeepTheirMeaning`, `TestWaitAndKillHideNoneOfTheScriptsVariables`, `TestAScriptThatOnlyCallsOthersKeepsItsShell`, `TestDataAfterAScriptsExitIsLeftAsItIs`, `TestScriptsThatAreNotAllShellAreJudgedOrRefused` | They guarded against edits to a script, and none is made | `TestAScriptRunsUnchangedInTheShellThatItNames`, `TestTheShellKeepsItsMeaning` |
| `TestAScriptThatIsRunForEachLineIsJudgedOnce`, `TestOnlyTextThatMayHaveAPipelineWaitsForTheJudge`, `TestAPrivateProgramStillJudges` | They went with the copy of braid inside the box | none |
| `TestANodeWithoutBashRefusesWhatItCannotJudge` | Such a node refuses every command | `TestANodeWithoutBashRefusesCommands` |
| `TestBugM760`, `TestBugM847`, `TestBugM847InTextThatIsNotJudged`, `TestBugM848` | Fixed, and moved into the package | named in each bug's file |
| `TestCommandRunsAsItsWriterMeantIt` | It lost `if false \| false`, a tested failure | `TestAFailureThatIsMeantNeedsUnchecked` |
| `TestCommandCannotReachOut` | The same attempts run under `unchecked`, since each must fail | itself |
| `TestACommandWhoseNodeDiedAsItStartedDoesNotRun` | It sends the line that the keeper waits for, in both of its cases | itself |
| All that run a box | They skipped on any `ErrUnavailable`, and `TestCallsThatGetRoundTheBoxAreAbsent` on any error. They skip only if a separate probe finds no namespaces, ptrace or bash, or if perl is missing | themselves |
| `kernel`: `TestAPauseStopsAllOfACommandAndIsNotItsSilence` | The sleep that it kills is `unchecked`. Linux shows a traced process that is stopped as `t`, not `T` | itself, and `TestOnePauseStopsEveryThreadOfACommandAndAllGoOnAfterIt` |
| `kernel`: `TestACommandThatGotAWrongByteFailsThoughItsFileIsSoundAgain`; `membership`: `TestAJobOutlivesTheSiteAtWhichItPinnedItsRows` | The sleeps that they kill are `unchecked` | themselves |
| `check/bugs/M892_*.py` | Each script must fail and name `unchecked`, and then finish under it. The old control is one more case | itself |

Apart from this rule, one step of `pgwire`'s `dbt.txtar` builds four more seeds for M922 and M923, and so expects four errors where it expected one.

## An independent reader's verdict (a model's)

I read the twins, the edits to the tests that stayed, and about half of the deleted tests. Each failing shape that I looked for has a twin, and the edited tests are as strict.
One twin was too weak: `TestAScriptRunsUnchangedInTheShellThatItNames` asked only for what the node's `sh` does, and so let [M1200](../bugs/M1200.md) through.

Its fix changed two tests. Their author also wrote the fix, and nobody else has checked them.

| Old test | Why it changed | Its twin |
|---|---|---|
| `TestAScriptRunsUnchangedInTheShellThatItNames` | `sh` is bash | `TestAScriptForBashRunsUnchanged` for bash, and `TestShIsBashOnEveryNode` for `sh` |
| `check/bugs/M891_*.py` | `echo` refuses `\101` and `\x41` in `sh` | Itself. With and without `$!`, each must fail and name `printf`, which must then give the same rows as before |

### A second independent reader's verdict on those two (a model's)

Both are as strict for the new rule. The script for bash must still give just what bash gives outside a job, and now also when `sh` starts it. `TestShIsBashOnEveryNode` demands exact bytes.
M891's reproduction has eight cases where it had two. A failure counts only with the words `use printf`, and `printf` must give the two old answers.

The command line itself has no such refusal: its `echo` turns `\u0041` in a row into `A`, as it did at 571efa79.

# Tests were divided into tiers

This is the verdict of an independent reader (a model), who wrote none of these changes. It compared `Makefile`, `.ci/run`, `check/bugs/run`, `internal/lab/tier` and the simulator's tests with 571efa79.
It read them, and did not run CI.

**CI runs every test that it ran, with the same seeds. Only the simulator has lost some of the race detector.**

| At 571efa79 | Today | Verdict |
|---|---|---|
| gofmt, vet and staticcheck | `make test` | The same, and Python is linted too |
| Every package under `-race -count=1` | `test-race` has all but `internal/sim`, without `-short` | The same. `tier.Slow` skips only under `-short` |
| The simulator's 1,000 seeds and their further kinds, under `-race` | `test-sim` plays them without it, and still demands that each rare path is reached. `-race -short` plays 48 and their further kinds, on up to six goroutines | Weaker only for races; see below |
| `TestJobsThatEachFitAloneAllFinish`, behind `-fit-ranges` | Part of `test-sim` | The same seeds |
| A missing tool is a failure | `test-all` exports that to its four targets | The same in CI. `make test-race` by itself skips such a test |
| Every reproduction, one for three cores | One for two cores | No limit was raised, so it is no easier. `no bug` must be right, and `a limit` must still show |

The simulator starts no goroutine but its tests' workers, and `internal/house` forbids them in deciders. So the detector could find only a variable that two seeds share.
It now misses one that only a rare path touches, or only the eleven slow tests of that package do. `TestASeedReplaysExactly` still runs in full, without the detector.

## Tests that 571efa79 had, and that are gone

I listed the `Test` and `Fuzz` functions of both trees, and looked up in this folder each name that has gone. All but one are accounted for: by name, by a shortened name or a description,
or by their file (`outbox/clock_test.go`, `attach/folders_test.go`). The one is `TestBugM932`. Its twin, `TestASetOperationIsSortedByTheItemThatAnExpressionRepeats`, has the same table and query, and three more.

No Python reproduction and no script of `cmd/braid/testdata` has gone. Of the Go reproductions in `check/bugs/testdata`, those of M620, M735 and M925 only moved with their packages, and the rest are among the tests above.

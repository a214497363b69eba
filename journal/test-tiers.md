# Tiers of tests, and types that may only shrink

**Conclusion.** `make test` is `go test -short` without the race detector, with lint and one real cluster. `make test-all` is all that CI ran before.

## The problem

`make test` ran every test under the race detector, which took hours on four cores, and one test took 10 GB. CI took 26 minutes on 32 cores.

## The quick tier

| Option | Result |
|---|---|
| Skip only the tests that run the braid binary | 10 minutes on four busy cores, without lint. The planner took 243 s, the voters 107 s and the mesh 95 s |
| **Also skip each test that took over 2 s** (147 of them, marked with `tier.Slow`), and play 48 seeds of the simulator | 228 s on four cores with lint and `-count=1`, and 1.6 GB of anonymous memory at the peak, sampled each second |
| Move the slow tests into folders of their own, as the review proposed | Not tried. They use their packages' private names, and eight branches were open |

The planner's written cases stay in the quick tier, though they take half a minute. They found that [DuckDB 2.0.1 had changed a HAVING](duckdb-2.0.1.md).

## CI

The simulator's seeds run without the race detector, since one goroutine plays each. A few still run with it, for state that seeds might share.
That was expected to be most of the gain, and it was not: with everything in turn, c9cb0452 took 2,171 s on 24 cores. The race tests took 20 minutes of that, four packages at a time,
while about half of the cores were idle. The simulator took 3.3 minutes, the judge's tests 40 s, and the reproductions 9 minutes.

So the race tests run a package for every four cores, the slowest first, and the simulator and the judge's tests run beside them at the lowest priority.
The reproductions still have the machine to themselves, since several have limits of 30 s. One plays for every two cores, where it was every three.

## Large types

`house` holds each type of over 50 methods to its exact count, so a count that falls stays down. The first change that it stopped was the next one, to the binder.
`Ledger` went from 187 methods to 167, and its `txn` from 97 to 82, by the five rules' deletions and by extracting `ledger/kv`.
That extraction was a rename by the type checker, and changed no logic. `txn` still embeds `*Ledger`, for its caches.

## The CPU meter

The review's patch read the meter before the lab kills a site at the end of a night. That still lost the tasks of each node that a fault killed.
The lab now reads a node's descendants just before any kill. It also follows the process tree and not the group, so a program's commands count.

## The first run with the new order

At `d195d9b5`, on 32 cores, everything before the reproductions took 759 s. The race tests took 11 minutes, bound by `cmd/braid` (622 s) and `node` (617 s), with 23 to 26 cores busy.
One test failed, and it was a real race that the higher load had brought out ([M952](bugs/M952.md)). To get well under 20 minutes, those two packages must get shorter.

## The parts run in turn again

Side by side, the parts took about 20 minutes at load averages of 70 to 100, and no such run passed whole. Some failures were real, and are mended.
In the last, at 5126eadc, two tests failed that had passed in the two runs before it. Neither test was changed, and neither cause was traced:

- `TestAJobOutlivesARelayThatDies`: "c was relaying nothing when it died". The job's rows were right, but the kill missed its moment.
- `TestOnePauseStopsEveryThreadOfACommandAndAllGoOnAfterIt`: a program's threads had not all stopped after 60 s. That may be a real race, in which a pause straight after a resumption is lost.

So `make test-all` is back to one part at a time, with a package for every six cores. That gives up the target of 20 minutes.

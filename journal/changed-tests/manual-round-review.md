# Review of the tests changed from fb63f76d to 58675b6c

**Conclusion: no fault test was weakened. Two tests of latency were replaced by narrower ones, and one search for leaks has no control for its new pages.**
A reader (a model) that wrote none of these changes read the diff of every Go test, script test and reproduction, and each new test. It ran only M1080.

| Change | Verdict |
|---|---|
| Renamed types and pages | As strict. A diff by words shows only names and links |
| [Counted rounds](counted-rounds.md): the two tests of a dark site | As strict. The site can no longer do its part before the fault, so the other copy is always needed. The join also demands the warning. If the join has finished before the drop, that run does not try a drop under a running job; the old test had the same race after it saw "running" |
| Counted rounds: a small job and a small load | **Narrower, not as strict.** The counts are exact, and both calls by which a transaction reaches etcd are logged. But the old tests bounded the whole wait. The new ones would pass a sleep, a new call between sites outside the simulator, or a node that uses a distant member of the ledger. The job's test also leaves out the read of `delayed/` without showing that it overlaps. The 9.6 round trips that CI saw are unexplained, and no test would show them again. Neither is a fault test |
| [The demo](demo-as-a-lab.md) | Stricter, but for the last line without `--stay`. The late site's script gains a refusal |
| [Equality deletes](equality-deletes-are-applied.md) | As strict. A refusal became exact rows, and what is still refused is tested |
| [More stores](gcs-and-azure-are-stores.md) | As strict |
| [Ordinary files](ordinary-files.md) | As strict. Six refusals became exact rows, and cut or mixed files are still refused. The fuzzers keep their seeds and compare every row. The three cases that widened a date or a UUID to text became refusals |
| [Job history](job-history.md) | As strict. Two series are exempt in `checkMetrics`, and their twin checks names and values. The search for a revoked value covers three more pages, but does not demand that they show it beforehand, so a page that only gave errors would pass |
| The tutorial, the crontab and the planner's rules, which no list names | The same checks, on the pages that have the text. The tutorial runs 24 commands, and ran 24 |
| `lead/shelf_test.go` and the loader's helpers, which no list names | New signatures, and the same expectations |

## Could a new test fail by chance?

None was found that depends on the hour or on midnight. The browser's test demands that no row's words are cut at a phone's width, which depends on the machine's fonts, though not on chance.

One older reproduction was sure to fail. M1080 fails a named job on purpose and then waits for `braid doctor` to exit with 0, which a failed job now prevents.
The reader gave `--skip-jobs` to that wait, in `plain.py`. It gave it to M1080's last call too, so that the exit status there still comes from the finding on ptrace. Nobody else has reviewed those two lines.

## Later changes, up to c347b5a1

The tests of disk format 8 only raise their numbers. `TestALateRuleSaysWhatHasLeftAndBringsItBack` has another setup, which puts marked rows outside the region for certain, and the same assertions.

**This review missed one failure by chance.** `TestTheFilesThatLogOwnersHaveAreReadAndMayDrift` ran its queries in a map's order, and one of them binds only after the other has listed the new files.
The order is now fixed, and the assertions are the same. The order that failed is no longer tried, and the product was not changed for it.

# Playing each slow test once

**Conclusion.** A slow test's outcome is recorded under a hash of what it depends on, and CI plays only those that have no outcome for the submitted code. A failure stands until the code or the test changes.

## The problem

CI refused seven of nine submissions, several after the same code had passed a whole run. [The runs](ci-runs.md) add up to 0.85 spurious and 0.30 real failures for each run, so one passes 32% of the time.
That rests on twelve events, but agrees with two landings in nine. Nearly every failure was of another test, and a test that fails once in 1,000 plays passes any trial that we can afford. So mending them one by one would not have changed the odds.

## The options

| Option | Runs that land | Why not |
|---|---|---|
| Play everything twice, before and in CI, as it was | 32% of the second runs (computed) | The second run knows nothing that the first did not |
| Retry a failed test | Nearly all | It hides rare bugs of the product. Three of the twelve failures were such bugs |
| A gate without most fault tests, and a sweep that only reports | 94% (computed) | A regression that only a fault test sees could land |
| **Play each once, and record it** | Whatever the tests without real nodes allow, once a whole run has passed | Chosen. Every test has still passed on the very code that lands |

## What the hash has

Everything that git knows of is shared by all tests, except documents, `bench/`, `check/`, and tests with their testdata. A new kind of file is therefore in the hash until someone takes it out.

- A Go package adds its tests, its testdata, and whatever its tests name by a path that begins with `../`. The tutorial's test runs the commands in `docs/tutorial.md`, so leaving out every document would have let a broken tutorial land.
- A reproduction adds its script, the scripts' shared modules, and its bug's status, which says what to expect.
- A hash of only the packages that a test imports was rejected, since these tests run the whole binary.

Failures stay in the record under their old hashes, so undoing a change brings its failure back. Any change of the product's source gives every test a new hash, even a comment.
The record cannot tell a fix from such a change, and relies on the rule that each failure gets its cause in [the journal](ci-runs.md).

## What else changed

- A package counts as slow if its tests import `lab/cluster` or `ledger/voter`. The planner's, the kernel's and the mesh's tests are long, but start no node, and always run.
- The tests of `cmd/braid` and `internal/node` run in three parts each. No more tests run at once than before.
- The reproductions run even if a Go test has failed, and a failure's output and nodes' logs are kept. Four failures of the past have no known cause because their output was lost.
- All scripts [wait for the ledger's voters](changed-tests/one-set-up.md) in one way.

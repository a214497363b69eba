# Z13: `wait` passes a name whose newest job has failed in another case

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, with the default policy. Promise 13.

`total` has finished, and `Total` is refused. `get total` says that the name's newest job has failed, but `wait total` exits with 0. Seen 3 of 3 times.

Cause and fix: those of V3. `Service.find` goes by the exact spelling.

## The fix

Every verb finds a name by `Spec.IsNamed`, which folds as SQL does, and the record of a name's output has the folded name as its key. See [names.md](../names.md).

## What it cost

An output whose name a later job has in another case is now dropped after `replaced`, like any other that has lost its name.

## The test

`TestAnOutputHasItsNameInEveryCase` and `TestNamesThatWereStoredByTheirSpellingAreOne` in `internal/ledger`, and `TestScripts/names`. The script of Z13 in `check/bugs`, which shows the bug without the fix.

# T6: An older job retakes a name once the newer is forgotten

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the core found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer. Plain use, but only with a `history` that is shorter than a job's wait. Promise 13.

A first `rollup` waits for a late site. A second of that name fails, and leaves `braid jobs` by the policy. The first then finishes, and `get rollup` gives its rows with exit code 0. With the default history it rightly says that the name's newest job has failed. It repeated 2 times in 2.

Cause: `outdates` (keep/decide.go) keeps a newer job's record only for an older output that holds the name, in the same spelling, just then. Fix: `Ledger.Forget` should refuse while the index of names has an older job that is open or has an output. By reading, an older output also comes back if a newer one is dropped and forgotten within the `replaced` time.

## The fix

A name's jobs now leave the history in the order of their submission, whatever their case: `Ledger.Forget` does nothing while an older job of the name has a record. So no older job ever becomes the newest. [names.md](../names.md) has the design.

## What it cost

A job can stay in `braid jobs` for longer than `history`.

## The test

`TestANameNeverMeansAnOlderJobAgain` and `TestAFailedJobOutdatesTheOutputBeforeIt` in `internal/ledger`. The script of T6 in `check/bugs`, which shows the bug without the fix.

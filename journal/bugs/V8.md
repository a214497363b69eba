# V8: An older job takes the name of a newer one that has been forgotten

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer. Promise 13. 2 of 2 runs. It needs a job that waits for longer than `history`.

A job waits for a seal, and a newer job of its name fails. The failure passes `history`, the seal comes, and `get NAME` gives the older job's rows with exit code 0. Without the expiry it is refused. The same was seen once for a newer job that had finished and been dropped.

Cause: `outdates` in keep/decide.go keeps a record only if some output has the name at that moment. It does not look for older jobs that may yet finish.
Fix: as for V3. By reading, a `retry` of an older failed job does the same.

## The fix

A name's jobs now leave the history in the order of their submission, whatever their case: `Ledger.Forget` does nothing while an older job of the name has a record. So no older job ever becomes the newest. [names.md](../names.md) has the design.

## What it cost

A job can stay in `braid jobs` for longer than `history`.

## The test

`TestANameNeverMeansAnOlderJobAgain` and `TestAFailedJobOutdatesTheOutputBeforeIt` in `internal/ledger`. The script of V8 in `check/bugs`, which shows the bug without the fix.

# Z12: A dropped name gives its older output again

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, but only with a `history` that is shorter than `replaced`. Promise 13.

`report` is run twice and dropped. Once the newer job has passed `history`, `get report` and `FROM report` give the older rows with exit code 0. Seen 3 of 3 times. A `retry` of an older, cancelled job took the name of a forgotten failure in the same way (seen once).

Cause and fix: those of T6. The drop frees the name, so `outdates` in keep/decide.go sees no holder.

## The fix

A name's jobs now leave the history in the order of their submission, whatever their case: `Ledger.Forget` does nothing while an older job of the name has a record. So no older job ever becomes the newest. [names.md](../names.md) has the design.

## What it cost

A job can stay in `braid jobs` for longer than `history`.

## The test

`TestANameNeverMeansAnOlderJobAgain` and `TestAFailedJobOutdatesTheOutputBeforeIt` in `internal/ledger`. The script of Z12 in `check/bugs`, which shows the bug without the fix.

# Z10: `--replace` does not list a waiting job that is bound to the old rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Promise 17b.

`invoice` reads the output of `rollup`, and waits for a seal. A replacement under `rollup` lists only `rollup`, which is run again. `invoice` then finishes on the old output, with 11 for 1010. `get`, `status` and `braid sql` warn of it afterwards; `wait` and Postgres clients do not. Seen 3 of 3 times.

Cause: `Service.readers` in service/loads.go passes over jobs that are neither finished nor running, though `Inputs` is fixed at submission. Fix: go by `givesRows`. Elsewhere: pgwire never looks at `ReplacedInput`, so no Postgres reader of an outdated output is told.

## The fix

`Service.readers` lists every job that has an output or is on its way to one (`givesRows`). [M2207](M2207.md) has the warning for Postgres clients.

## What it cost

Nothing.

## The test

The script of Z10 in `check/bugs`, which shows the bug without the fix.

# W15: `braid sql` drops an output that it could not print

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; an ordinary fault (a full temporary folder). Promise 29, and "dropped once it has been printed" in `sql --help`.

The parts are fetched, but there is no room for the CSV. No row is printed, and the output is gone, so the job must be run again.

Cause: cmd/braid/sql.go begins `Discard` before `export` and `printTable`. Fix: drop only after they succeed, and otherwise advise `braid get`. By reading, a full disk behind standard output does the same.

## The fix

`braid sql` drops the output only after it has printed it. If printing fails, it keeps the output and advises `braid get`.

## What it cost

The call that asks for the drop no longer overlaps the printing. If a pipe is closed early, as by `head`, the output stays until it expires.

## The test

The script of W15 in `check/bugs`, which shows the bug without the fix.

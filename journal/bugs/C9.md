# C9: `revert` brings rows back into a column that has since become DOUBLE, and rounds them

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md promises that a column of integers does not become DOUBLE if that would round one, and docs/reloading.md that `revert` "brings the old rows back". While rows are replaced, a load may widen their column unchecked. After the revert, the id 9007199254740993 reads as 9007199254740992, and every command has exited with 0. It takes three events within a day, so it is rare. F9 has this case and two more.

Cause: ledger/load.go:383 checks `now.Loads`, and not `now.Replaced`. Fix: check the rows that can be brought back too, or check them in `checkRevert`.

Evidence: reproduced 2 of 2 times with C9_revert_rounds_the_rows_it_brings_back.py.

## The fix

See [F9](F9.md).

## What it cost

Nothing.

## The test

`TestIDsThatCanBeBroughtBackAreNotMadeDoubles`, which failed without the fix.

## Attempts to break it

On real processes, a list of 64-bit ids was replaced twice, and another partition then brought a list of fractions. That load was refused, and two reverts gave the id back exactly. See also [F9](F9.md#attempts-to-break-it).

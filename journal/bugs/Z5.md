# Z5: A revert during a drop keeps the dropped day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at 571efa79, with a proxy that held the drop. A replacement was reverted while a drop of its day was on its way. The drop succeeded, and the day's old rows stayed.
A drop spares rows that came after its client looked, so that a repeat is harmless. It dated rows that a revert had brought back by that revert.

## The fix

`Load.entered` dates them by their load. A repeat is still harmless, since the first try released those rows and no revert can follow it.

## What it cost

Nothing.

## The test

`TestADropTakesRowsThatARevertBroughtBackOnItsWay` in `internal/ledger`, which failed without the fix. `check/bugs` has the tester's script.

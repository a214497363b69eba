# M109: A sandbox that is paused as it starts outlives its killed node

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9211 of the recorded check, after the fix of [M119](M119.md), left one stopped process of 48 MB behind. It ran nothing. It had evidently been paused before it could ask Linux to kill it with its parent,
and a stopped process never gets as far as looking whether its parent is alive.

## The fix

The signal is now asked for as the process is born, too (`start` in `internal/kernel/confine`).

Linux clears that request at a change of user, so it is made again straight afterwards. A pause just before either request still left a stopped process, which is [M383](M383.md).

## What it cost

Nothing.

## The test

`TestACommandThatIsPausedAsItStartsDiesWithItsParent`, which was seen to fail without the fix.

## Attempts to break it

An independent tester paused a real node's sandboxes from outside as soon as they appeared, and killed the node, 38 times. Those that had begun their own program were gone.
Four were caught earlier, between their birth and the first request for the signal, and each stayed behind, stopped: [M383](M383.md), now fixed.

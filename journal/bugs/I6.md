# I6: A waiting `braid drain` begins the drain again after `--undo` has succeeded

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`braid drain --undo` says "c is back in service" and exits with 0. A second later another operator's `braid drain c`, which is still waiting, drains the site again, and its loads are refused; with A2, jobs then finish without them.
With the documented `braid drain X && braid remove X`, the removal can follow. `drain --help` admits this. It needs a command that was left running, which is usual for a drain of hours.
Cause: `awaitDrain` (cmd/braid/drain.go:52) polls with the request that begins a drain (internal/serve/membership/leave.go:48).
Fix: return the decree's count from the first call, and have later calls fail if the decree has changed.
Evidence: reproduced 2 of 2 times with I6_waiting_drain_defeats_undo.py.

## The fix

After its first request, `braid drain` only asks how the drain stands. That begins none, and fails if the drain has been undone.

## What it cost

A new field, `DrainRequest.watch`.

## The test

`TestACommandThatWaitsForADrainDoesNotBeginItAgain`, in `internal/serve/membership`, which was seen to fail without the fix.

A late copy of the request that began a drain is fenced out as in [B5](B5.md), which costs that request one more write; see `TestALateCopyOfADrainDoesNotOutdoItsUndo`, which failed without it.

## Attempts to break it

An independent reader went through the orders of drain, undo and removal, by reading alone, and found no hole. The late copy above is [M22](M22.md).

A second reader killed the node that a waiting `braid drain c && braid remove c` was asking, and undid the drain elsewhere meanwhile. The command failed when the node came back, and the site took a load.
A command whose first request is still unanswered during the undo does begin a drain afterwards, as if it had been typed then.

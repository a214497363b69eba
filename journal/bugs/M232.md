# M232: At a busy site, work is still sent back to the nodes where it has crashed

Kind: broken promise
Status: fixed

## How it showed, and its cause

An attack on [M186](M186.md), in the scheduler's tests. Work kept away from those nodes only when it looked for a free slot. With every slot held by another job, it paused a task at any node,
and so could spend all six of its crashes at two sick nodes of three, and fail its job.

## The fix

Such work takes a slot only at a node where it has not crashed, while there is one (`victimAwayFromCrashes` in `lead/schedule/preempt.go`). The same holds for a race, and for a paused task that moves.

## What it cost

Nothing.

## The test

`TestAtABusySiteWorkTakesNoSlotWhereItHasCrashed` fails without the fix. It also demands that a job which crashes everywhere fails, whether it is urgent, another user's or starving.

## Attempts to break it

See [M186](M186.md), where an independent reader ran this case with real processes. With the fix undone, its test failed.

# H2: A paused job does not get a slot that a job of lower priority holds on another node

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sharing.md: "A job that is owed a slot by rules 1 to 4 has it within five seconds", with one exception, which needs an eviction. A job of priority 1 whose task was paused by an urgent job had no slot for 46 s,
while a job of priority 0 was resumed and started again on the site's other node. It lasts for as long as the urgent task does, unless the other node falls idle at the right moment. Any site with several nodes and three priorities meets it.
Cause: `preempt` (lead/schedule/preempt.go:61) lets paused work claim a slot only on its own node, and `otherNode` takes only free ones, and only once.
Fix: once paused work has waited a few seconds, let it claim a slot on any node, as new work does; or add the exception to the document.
Evidence: TestBugH2, deterministic.

## The fix

When a job has no slot and its task has been paused for four seconds, that work claims a slot on any node, as new work does (`wantsStandIn`). The paused task keeps what it has done, unless the older rule lets it move.

## What it cost

Some work is done twice.

## The test

`TestAPausedJobGetsTheSlotOfALowerPriority`, which failed before.

## Attempts to break it

An independent reader played 300 random mixes of jobs with different priorities, which came and went on two to four slots, through the scheduler. A job for which the higher priorities had left a slot waited for at most five seconds in 296 of them,
and for 5.5 s in the others. In the one of those that was traced, a job of lower priority had just been given that slot, as the starving jobs' share allows.

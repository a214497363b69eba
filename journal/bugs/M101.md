# M101: A node's drain waits for every task on it, however long that runs

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Seed 9101 of the recorded check found this sibling of [M1](M1.md). `braid drain NODE` said "tasks still running: 1" for as long as a hog or a cross join had a task there. A draining node was given no more tasks, and its paused ones
were stopped, but a running one was left to end. Nor could it be paused, since no other job may have its slot.

## The fix

The scheduler stops a task on a draining node once it has run for 15 s, and its work is begun again on another (`tidyPreemption` in `lead/schedule/preempt.go`). That counts as no failure.
It also covers a task that a new lead has started before it heard of the drain.

## What it cost

Such a task's work is done again, even if it was about to end.

## The test

`TestALongTaskLeavesADrainingNodeAndAShortOneEndsThere`, in `internal/decide/lead/schedule`, which was seen to fail without the fix.

## Attempts to break it

An independent reader drained the node of a real cluster on which a mapper slept for 25 s. It was stopped once, began again on another node, and the job gave the right answer.
By reading, no task is stopped again and again: a draining node is given none, and a node counts as draining only while one that stays is connected (`lead/drain.go`). So a site's own drain stops no task.

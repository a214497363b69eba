# M182: A driver that loops holds up all its site's jobs for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

It takes another bug, and none is known; the test plants one. The loop holds the lock that the site's jobs share, and its node goes on answering heartbeats.

## The fix

A watchdog counts the processor time [that is used](M233.md) by one call of a job's decider. After a minute it records a crash against that job, and ends the node with every goroutine's stack (`driver/crashes.go`). The third crash fails the job.

## What it cost

Such a job ends up to three nodes' processes, as a stack overflow does. A lead wakes once more every 5 s.

## The test

`TestOnlyOneLongCallThatUsesTheProcessorIsTakenForALoop` fails if calls are not noted.

## Attempts to break it

An independent reader planted the loop in a real cluster of three sites, beside loads and queries at another site. Three processes ended, about 85 s apart, and then that job failed. None of 133 other commands failed or took over 4 s.
No node was ended in the five minutes of starved cores and stalled disks that [M185](M185.md) describes. With the fix undone, its test failed.

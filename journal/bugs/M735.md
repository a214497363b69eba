# M735: A job fails as too large if another program fills the disk while its task runs

Kind: broken promise
Status: open

## How it showed, and its cause

A tester who attacked [M491](M491.md) saw a job that fits fail so, once. The engineer who followed that up reproduced it with the lead alone, for a job that had just been refused space; whether the tester's run went the same way is not known.
Since M491, what a disk loses while tasks run is put down to them until the node is idle. If a task is still running eight seconds after the job's refusals began, the job is told that it does not fit, where it would have waited.

## The fix

There is none yet. Without M491's rule the reproduction passes, but M491 is back, in which a job that is too large goes round for many minutes. This failure has a reason, and `braid retry` mends it once there is room, so that rule stays.
A fix needs each node to report what its running tasks have written, which changes the protocol. Withholding the verdict while any such disk is full may never end at a large site.

## What it cost

Nothing has changed.

## The test

`check/bugs/testdata/internal/decide/lead/schedule/bug_M735_test.go` is expected to fail.

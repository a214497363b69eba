# M119: A user's program that starts as its node is killed runs on for ever

Kind: broken promise
Status: fixed

## How it showed, and its cause

After a run of the tests on a crowded machine, two looping mappers still used a core each, and the recorded check had left twelve sleeping ones. Their nodes were long dead, so no limit of time or memory applied to them.

A command asks Linux to kill it when its parent dies. It can ask only after it has built its root and changed its user, and Linux sends nothing if the parent has died by then.
That moment lasts long for a task that the scheduler pauses just as it starts.

## The fix

Having asked, the command looks whether the parent's end of its control socket is still open, and ends if it is not (`dieWithParent` in `internal/kernel/confine`).

## What it cost

One system call for each command.

## The test

`TestACommandWhoseNodeDiedAsItStartedDoesNotRun`, which was seen to fail without the fix.

## Attempts to break it

An independent reader killed a real node 60 times with SIGKILL, alone or with its process group, from 0 to 0.5 s after a command's process appeared. In 41 of them the task's processes had first been stopped from outside, as a pause stops them. All of them had gone within 4 s each time.

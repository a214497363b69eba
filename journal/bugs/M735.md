# M735: A job fails as too large if another program fills the disk while its task runs

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked [M491](M491.md) saw a job that fits fail so, once. The engineer who followed that up reproduced it with the lead alone, for a job that had just been refused space; whether the tester's run went the same way is not known.
Since M491, what a disk loses while tasks run is put down to them until the node is idle. If a task is still running eight seconds after the job's refusals began, the job is told that it does not fit, where it would have waited.

## The fix

A full disk shows whose files it holds only by having room again. So when the verdict is due, the lead notes the nodes that are full of bytes which it cannot account for, and clears each one as soon as it has room.
It gives the verdict once too few are left to impair the site (`isToBlame` in `lead/schedule/admission.go`). A node that stays full when its tasks have ended impairs the site, and the job waits.

Two other ways were considered. Withholding the verdict while any disk is full may never end at a large site, whereas this asks each node once.
Having nodes report what their tasks have written would change the protocol.

## What it cost

A job that is too large fails later by as long as its tasks on full nodes take to end. A program that leaves over 1/32 of a disk free still fails a job that needs more, which then does not fit.

## The test

`TestADiskThatIsFilledUnderARunningTaskFailsNoJob` in `internal/decide/lead/schedule` is the reproduction, unchanged but for its name. M491's test still passes. The tester's run on real processes was not repeated.

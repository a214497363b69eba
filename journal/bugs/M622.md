# M622: A job that is waiting for a load finishes without it if the loader is killed

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A job was submitted while a loader was still hashing its files, and waited. The loader was killed later, while it converted them. A minute later the job finished without those rows, and without a warning.
At its first look the job had recorded only the command's announcement, since the real load opens later under another id. The two expire separately. An announcement that expires first leaves no failure, because the real load stands for it. Until that expired too, nothing held the job.

## The fix

A job that awaits an announcement also awaits the open loads of that command (`Verdict.withLoads`), unless a rerun has committed their files.

## What it cost

Nothing that was measured. If the rerun lacks one of the killed load's files, as after the bad one was removed, the job waits until the killed load has expired, as jobs that began later always did.

## The test

`TestAJobThatAwaitsAnAnnouncementAwaitsTheLoadThatItBegan` in `internal/run/driver`, which was seen to fail without the fix. The tester's case was played again on real nodes, and all six jobs went on waiting.

## Attempts to break it

Another tester read the fix and ran the first tester's case once more: all six jobs went on waiting. Three jobs that began after a kill finished within a second of the rerun, as before the fix. Nothing was found.

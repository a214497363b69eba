# M661: A loader of an earlier release is refused and holds no job

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. After an upgrade of the nodes, a loader that had not been upgraded was refused, since its command carries no time. So were its notices, and a job finished without its rows.

## The fix

The node gives its own time to such a notice, unless it tells of a success (`AnnounceLoad` in `service/announce.go`). The load is still refused, and is owed like any that failed. That time is later than the command's, so it is released no sooner.

## What it cost

Nothing.

## The test

`TestALoaderOfAnEarlierReleaseIsRefusedAndStillOwed` in `internal/serve/service`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester ran a real loader of an earlier release. Its refused load held a job, an upgraded loader's repeat released one, and a load with nothing new held none.
But if it finds an empty folder, it now holds the whole table and does not say so, since its last notice is still refused (M803).

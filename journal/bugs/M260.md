# M260: A killed load holds jobs after its bad file has been deleted and the command has been repeated

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M42](M42.md), and shown on real processes. A loader was killed, one of its files was deleted, and the command was repeated with success within the policy's `idle-load`.
The first load was still open, so the success had no failure to make good. That came later, and held jobs for good, since its deleted file never arrived. No answer was wrong.
A repeat that finds the killed loader's receipts ends that load itself, so this takes a repeat from another machine or account.

## The fix

A success marks the partitions that it would have made good in the open loads of earlier commands (`Partition.Repeated`). Such a load may still be running, so jobs go on waiting for it.
If it expires for its loader's silence, it owes only its other partitions. If its loader reports a failure, it owes them all.

## What it cost

A field in an open load's record. Jobs still wait until the killed load has expired, which takes a minute by default.

That breaks no promise. Promise 38b has a job wait for every load that was open when it began, and for one that failed or was killed until it is repeated. The site cannot tell a killed loader from a paused one,
which may yet commit files that the repeat did not have, so its load is open until `idle-load` has passed. The job says that it waits for that load, and then runs with no operator. `braid forgo` ends the wait sooner.

## The test

`TestARepeatMakesGoodAKilledLoadThatIsStillOpen` in `internal/ledger`, seen to fail without the fix. On real processes, the job that had failed at its deadline now finishes.

## Attempts to break it

An independent reader killed loaders on real processes, with their receipts in another home, and ran jobs once the loads had expired. After a whole repeat, jobs finished. They still waited, rightly, for a partition that the repeat had not searched,
for one whose folder had been deleted before the repeat, and for a second try that was killed after it. Nothing broke.

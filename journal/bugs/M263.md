# M263: A weekly run is taken for one by hand, and a run that begins a minute late leaves a gap

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Both came with the fix of [M136](M136.md).

- Every site of a daily table also exported at noon on Sundays. Those times were few and far apart, so they counted as runs by hand, and a job finished while a site lacked the last one.
- A site exported every ten minutes at :09, :19 and so on. One run began at :50, and so shared its ten minutes with the next. Jobs waited for the ten minutes that it had left empty.

## The fix

An odd time is no run by hand if several sites had the one before it, and fewer have this one. A run that shares its period with the next, and follows the one before by less than one and a half steps, counts for the
empty period before it.

## What it cost

After several sites have run by hand at one time, a later run by hand at one of them is owed by the others until they seal it. The very first of a series of odd runs still counts as one by hand once later
partitions have come, since nothing tells the two apart.

## The test

`TestARareRunThatSitesHaveInCommonIsNotOneByHand` and `TestARunThatBeganAMinuteLateLeavesNoGap` in `internal/decide/await`, both seen to fail without the fix.

## Attempts to break it

An independent reader tried six weekly tables and 666 with a late run, at paces of 2 to 30 minutes, in one process. A weekly run hid the lack of that day's usual one, which is [M292](M292.md). No late run hid a missing one.
At a pace of two minutes, a run that is a minute late is half a step late, and still makes jobs wait.

# M921: A partition of an unfinished Spark job is loaded, if no remaining task has a file for it yet

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the fix of [M651](M651.md) named it. With `partitionBy`, `_temporary` lies at the top of the output. A load of `out/day=X` is refused only if a task has a file for that day there.
If some tasks have moved their files into the day, as the second version of Hadoop's committer does, and the others have not opened theirs, the load succeeds with part of the day.

## What was tried

M651's fix covers the partitions for which a task has a file. No further fix was tried, since this was reproduced only after the round's last fixes. To refuse every partition while `_temporary` has files would close it, but would also refuse yesterday's while today's is written.

## The fix

While the top of an output has a `_temporary` folder, even an empty one, a partition is refused unless the `_SUCCESS` at that top is no older than all its files.
That holds for loads and listings, in folders and stores. Yesterday still loads while today is written, if its job left a marker. The cost is that a `_temporary` which was left behind beside newer files, or without a marker, must be removed.

## The test

`TestAPartitionThatIsNewerThanTheMarkerOfARunningJobIsNotRead` in `internal/run/attach`.

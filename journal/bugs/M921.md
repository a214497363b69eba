# M921: A partition of an unfinished Spark job is loaded, if no remaining task has a file for it yet

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the fix of [M651](M651.md) named it. With `partitionBy`, `_temporary` lies at the top of the output. A load of `out/day=X` is refused only if a task has a file for that day there.
If some tasks have moved their files into the day, as the second version of Hadoop's committer does, and the others have not opened theirs, the load succeeds with part of the day.

## What was tried

M651's fix covers the partitions for which a task has a file. No further fix was tried, since this was reproduced only after the round's last fixes. To refuse every partition while `_temporary` has files would close it, but would also refuse yesterday's while today's is written.

## The test

`TestBugM921` in `check/bugs/testdata/internal/attach` is expected to fail. It loads such a folder, made by hand; an attachment was not tried.

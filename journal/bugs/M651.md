# M651: A partition of a crashed Spark job is loaded, if it is named by itself

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. With `partitionBy`, `_temporary` lies at the top of the output. `braid load t out/day=X` and `braid attach t out/day=X` took the files that had been moved into place, and so did `braid load t out/*.csv`. Braid looked for `_temporary` only below the paths that it was given.

## The fix

It also looks beside a named file, and in each folder from which only `column=value` folders lead to the path, in stores too. There it refuses only if a task has a file for that partition, so yesterday's still loads while today's is written.

## What it cost

A file that is named by itself is refused while any job's attempts lie in its folder. For the requests, see [M652](M652.md).

## The test

`TestAPartOfAnUnfinishedSparkOutputIsNotReadByItself` in `internal/run/attach`, which failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

An independent tester attached one partition on a real node. Jobs ran while only another, whose name begins alike, had an attempt, and waited once it had one itself.
A partition is still loaded if the job's remaining tasks have no file for it yet, as the fix says ([M921](M921.md), open). Attempts in a store, and files that are named singly, were not tried.

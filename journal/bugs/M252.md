# M252: Running a sound night again takes its outputs' names from them

Kind: broken promise
Status: fixed

## How it showed, and its cause

Caused by the fix of [M150](M150.md). A night may drop its own scratch table or macro, or give a name that one job read to a later job that was made from it. When a scheduler ran that night again under the same request ids,
each such job counted as redefined and was recorded as refused. Its name then gave no rows, though nothing had been corrected.

## The fix

A repeat is recorded as refused only if its SQL would now be another query (`service/outdated.go`). That is not so if what it read is merely gone, or if an input's name has gone to a job that was made from this job's output.
The command still fails, since the job is not a fresh run.

## What it cost

A repeat that fails expands its query once more, and may read the records of the jobs between the two.

## The test

`cmd/braid/testdata/repeats.txtar`, which failed without the fix.

## Attempts to break it

An independent reader repeated requests on real nodes. A dropped scratch table alone left the name its output. A corrected view took it, also beside a dropped table or macro, or when only an upstream job had read the view;
so did a table that had become a view. Putting the view and the macro back gave the name back. A refusal that is not recorded is still against the letter of promise 13, which is [M295](M295.md).

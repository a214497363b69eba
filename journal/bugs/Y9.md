# Y9: Polars' partitions by time are refused, for a false reason

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; 61. Polars keeps the column in each file. The load fails with `"2027-01-04 06:00:00" … differs from the folder's '2027-01-04 06:00:00.000000'; move the file`.
Cause: `infer` in `internal/kernel/infer.go` overrides the file's `TIMESTAMP` with the folder's `VARCHAR`, so `differsFromFolder` compares spellings. Fix: keep the file's type if the folder's value casts to it.

## The fix

The folder's value is typed after its escapes are undone, so the column is a `TIMESTAMP`. If the table has it as text, a file's own timestamp is compared with the folder's as a time.

## What it cost

See [Y3](Y3.md).

## The test

`TestAFolderHasTheSameTypeHoweverItIsEscaped` in `internal/kernel`. The script in `check/bugs` plays it on real nodes.

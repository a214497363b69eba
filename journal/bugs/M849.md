# M849: Nanoseconds with a zone in a Delta table's file fail the job

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. The fix of [M650](M650.md) knew only nanoseconds without a zone, and the others were refused as before.

## The fix

They are cut in the same way (`leaf` in `kernel/table_file.go`).

## What it cost

As for M650.

## The test

A case of `TestNanosecondsInATablesFileAreCutAndNotRounded` in `internal/kernel`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the change and ran the first tester's script again, which passed. No new case was run.

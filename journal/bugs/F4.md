# F4: A load that fails while it looks for files holds no job and stops no seal

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that a failed load holds a job "even if the site has other rows of that date", and promise 18a that it stops a seal. `braid load t day=2027-01-04` fails on a crashed Spark job's `_temporary`, a dangling link or a pipe. A job on that day then finishes with the earlier rows only and no warning, and the seal is accepted. `_temporary` sorts before `part-…`, so that case always hits. By reading, an unreadable or missing folder does the same.

The search stops at its first error (load/source.go:103 and `add`), and the failure is announced only for the files found before it (load/announce.go:54). Go on searching after an error, as is done for unknown formats, and add the partitions of the failing path and of the arguments.

Reproduced 3 of 3 times with F4_failed_search_leaves_no_hold.py.

## The fix

The command is recorded before the search, with the partitions that its arguments name, or with all. The search goes on after an error, and each path that failed adds its partition. See [the account of owed loads](../owed-loads.md).

## What it cost

See [the account of owed loads](../owed-loads.md).

## The test

`TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`: "a crashed Spark job", "a crashed Spark job that wrote partitions", "a dangling link", "a pipe", "a folder that is not mounted". Each was seen to fail on the code before the fix. `TestALoaderThatIsKilledWhileItSearchesOwesEveryPartition` in `internal/ledger` covers a loader that never speaks again.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).

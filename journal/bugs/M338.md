# M338: A repeat with `--retry` revives a failed job on an input that a later job has replaced

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. A reader of the job `rates` failed, `rates` was corrected, and the scheduler repeated the reader. It succeeded, on the old `rates`. A job that had failed was not judged before the client started it again.

## The fix

The names that a failed or cancelled job reads are checked like a finished one's, so the repeat is refused (`findTakenName` in `service/outdated.go`). `braid retry` asks for that very job, inputs and all, so it goes on, with a warning.

## What it cost

A retry reads the newest job of each name that it reads.

## The test

The cases `revived` and `retried` in `cmd/braid/testdata/repeats.txtar`; the first failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester cancelled a reader on real nodes, gave its input's name to a later job, and repeated it with `--retry`, which was refused.
If the input kept its name, but the rows, view or SQL table behind it had changed, the repeat exited with 0; only `get` warned (M484).

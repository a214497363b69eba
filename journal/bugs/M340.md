# M340: A repeat without `--allow-partial` succeeds with a partial output

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. A request was sent with `--allow-partial`, and repeated without it while its job ran or was cancelled. The job kept the flag, and the command exited with 0. The mark was looked at only if the job had finished.

## The fix

`submit` refuses to follow or restart a job that has the flag, unless it is given it too. `sql` refuses a partial result that it did not allow.

## What it cost

Such a repeat is refused even if the job would have turned out whole. Once it has, the repeat is accepted.

## The test

The case of the job `slow` in `cmd/braid/testdata/repeats.txtar`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester ran the first script again on real nodes, and it passed. Repeats without the flag were also refused for `sql`, a `CREATE TABLE`, a folder of two jobs, and a job that had the flag from `braid retry`.
The folder's repeat with the flag still succeeded.
